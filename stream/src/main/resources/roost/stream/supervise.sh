# Runs one streaming command as the leader of a new session.
# Arguments: the command, a marker file, then the command's own arguments.
roost_command=$1
# Every process of the command inherits this, so one that leaves the session can still be found.
exec 200<"$2"
shift 2

# The kernel sends TERM when the runner dies.
trap 'kill -KILL -- "-$!"; exit 143' TERM

# A failed stage fails the command at once, unless a later stage just stopped reading from it.
roost_check_pipeline() {
  (($# > 1)) || return 0
  local status
  for status in "${@:1:$#-1}"; do
    ((status == 0 || status == 141)) || exit "$status"
  done
  status=${!#}
  ((status == 0)) || exit "$status"
  roost_cut_short=1
}

set -m # The command gets a process group of its own.
(
  set -o pipefail -o errtrace
  trap 'roost_check_pipeline "${PIPESTATUS[@]}"' ERR
  trap '[[ $? == 141 && -n ${roost_cut_short-} ]] && exit 0' EXIT
  eval "$roost_command"
) &
set +m
exec <&- >&-
wait "$!" 2>/dev/null
status=$?

# Helpers such as `tee >(gzip)` may still be writing.
for ((tenths = 0; status == 0 && tenths < 10; tenths++)); do
  kill -0 -- "-$!" 2>/dev/null || exit 0
  sleep 0.1
done
if kill -KILL -- "-$!" 2>/dev/null && ((status == 0)); then
  echo "roost: killed the processes that the command left running" >&2
fi
exit "$status"
