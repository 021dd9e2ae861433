# shellcheck shell=sh
# Tine's fsmonitor hook. git passes its token as $2, and examines every file if the hook fails.
#
# A container need have nothing but sh and git, so the socket client is git's own: it relays its input and the reply.

is_writable_tine_mount() {
	while read -r _ _ _ _ path options; do
		case $options in
		rw*' - overlay tine:'*' rw'*) [ "$(printf '%b' "$path")" != "$(pwd -P)" ] || return 0 ;;
		esac
	done 2>/dev/null </proc/self/mountinfo
	return 1
}

# Only a live daemon keeps a mount writable, so with no reply it is restarting, and waiting beats reading every file.
retry_count=0
while
	reply=$(printf 'tine-fsmonitor-1=%s\n' "$2" | git credential-cache --socket .git/tine-socket get 2>/dev/null)
	case $reply in *' end') false ;; esac
do
	[ "$retry_count" -lt 30 ] && is_writable_tine_mount && sleep 0.1 2>/dev/null || exit 1
	retry_count=$((retry_count + 1))
	# The daemon creates the socket when git reads its configuration.
	git config --get core.fsmonitor >/dev/null 2>&1
done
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
