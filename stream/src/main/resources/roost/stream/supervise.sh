# Runs one streaming command as the leader of a new session.
# Arguments: the command, a marker file, the text of watch.sh, then the command's own arguments.
roost_command=$1
roost_watch=$3
# Every process of the command inherits these, so one that leaves the session can still be found.
exec 200<"$2"
export ROOST_COMMAND_MARKER=$2
shift 3

# The kernel sends TERM when the runner dies.
trap 'kill -KILL -- "-$!"; exit 143' TERM

set -m # The command gets a process group of its own.
"$BASH" -c "eval \"\$1\"; shift; $roost_command" "$0" "$roost_watch" "$@" &
set +m
exec <&- >&-
wait "$!" 2>/dev/null
status=$?

# Helpers such as `tee >(gzip)` may still be writing.
for ((tenths = 0; status == 0 && tenths < 10; tenths++)); do
  kill -0 -- "-$!" 2>/dev/null || break
  sleep 0.1
done
if kill -KILL -- "-$!" 2>/dev/null && ((status == 0)); then
  echo "roost: killed the processes that the command left running" >&2
fi
read -r failed_stage <"$ROOST_COMMAND_MARKER"
exit "${failed_stage:-$status}"
