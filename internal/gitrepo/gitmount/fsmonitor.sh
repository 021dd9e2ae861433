# shellcheck shell=sh
# Tine's fsmonitor hook. git passes its token as $2, and examines every file if the hook fails.
#
# A container need have nothing but sh and git, so the socket client is git's own: it relays its input and the reply.
reply=$(printf 'tine-fsmonitor-1=%s\n' "$2" | git credential-cache --socket .git/tine-socket get 2>/dev/null) || exit 1
case $reply in
*' end') ;;
*) exit 1 ;;
esac
case $reply in
'paths '*) ;;
'reset '*)
	# git discards its untracked cache when this file changes.
	{ printf '\n# Tine added this line to reset the untracked cache.\n' >>.git/info/exclude; } 2>/dev/null || exit 1
	;;
*) exit 1 ;;
esac
IFS=' '
set -f
# shellcheck disable=SC2086 # The reply is three words. Prefix removal takes quadratic time in some shells.
set -- $reply
printf '%b' "$2"
