# shellcheck shell=sh disable=SC2016
# Tine's fsmonitor hook. git passes its token as $2.
#
# The daemon holds each open of tine-config. It reads the query from the arguments of the process, writes the reply to
# its standard output, and then denies the open. So an open that succeeds means that there is no complete reply.
#
# The hook then reports every tracked file, and a name in every directory, under a token that no daemon knows.
# If it failed instead, git would validate its untracked cache by times in whole seconds.
# find exits with 1 after a directory that it cannot read, which git cannot read either.
exec sh -c 'true <.git/tine-config || exit 0
printf "%s\0" unknown x * */ .[!.]* .[!.]*/
git -c core.fsmonitor=false ls-files -z --sparse || exit
find . -name .git -prune -o -type d -exec sh -c "for d; do printf \"%s/x\\0\" \"\${d#./}\"; done" sh {} +
[ $? -lt 2 ]' sh "${GIT_INDEX_FILE-}" "$2" tine-fsmonitor-2 2>/dev/null
