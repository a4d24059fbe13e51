# Runs one streaming command as the leader of a new session.
# Arguments: the command, a marker file, the text of watch.sh, then the command's own arguments.
roost_command=$1
roost_watch=$3
# Every process of the command inherits these, so one that leaves the session can still be found.
exec 200<"$2"
export ROOST_COMMAND_MARKER=$2
# For the notes of watch.sh. It has no name, since the command may read all the files in its folder.
exec 201<>"$2.notes"
rm -f -- "$2.notes"
shift 3

# The kernel sends TERM when the runner dies.
trap 'kill -KILL -- "-${roost_group:-$!}"; exit 143' TERM

set -m # The command gets a process group of its own.
# Shipped programs come first, but only for the command.
PATH=$PWD:$PATH "$BASH" -c "eval \"\$1\"; shift; $roost_command" "$0" "$roost_watch" "$@" 201>&- &
roost_group=$!
set +m
roost_input=$(readlink "/proc/$$/fd/0") roost_output=$(readlink "/proc/$$/fd/1")
exec <&-
wait "$roost_group" 2>/dev/null
status=$?

# Looks at the processes that the command left. Sets `left` to all that shows their work, `writer` if
# one can still write output, and `busy` if one is at work or is fed by a pipe of the command's.
survey() {
  local link target process stat io
  left='' writer='' busy=''
  while read -r link _ target; do
    process=${link%/fd/*}
    [[ $process != "/proc/$$" && ($target == "$ROOST_COMMAND_MARKER" || $target == "$roost_output") ]] || continue
    read -r stat <"$process/stat"
    read -r -d '' io <"$process/io"
    left+="$stat $io"
    [[ ${stat##*) } == S* ]] || busy=1
    [[ $(readlink "$process"/fd/*) == *"$roost_output"* ]] || continue
    writer=1
    target=$(readlink "$process/fd/0")
    [[ $target == "$roost_input" || ! -p $process/fd/0 ]] || busy=1
    # Only the links' text is read, since a stranger's file may be on a disk that hangs.
  done < <(exec 200<&-; QUOTING_STYLE=literal exec stat --format=%N /proc/[0-9]*/fd/{1,200})
} 2>/dev/null

# Helpers such as `tee >(gzip)` may still be writing. Time counts only while Roost keeps up with them.
tenths=0 idle=0
while ((status == 0)); do
  before=${left-}
  survey
  [[ $left ]] || kill -0 -- "-$roost_group" 2>/dev/null || break
  if [[ $writer ]] && { read -r -t 0 <"/proc/$$/fd/1" || read -r -t 0 <"/proc/$$/fd/2"; }; then
    idle=0
  else
    [[ $writer && ($busy || $left != "$before") ]] && idle=0
    ((++idle <= 10)) || break
    if ((++tenths > 300)); then
      echo "roost: 30 s after the command's end, its background processes could still write output." \
        "Use wait, or redirect their stdout." >&2
      status=1
    fi
  fi
  sleep 0.1
done
if kill -KILL -- "-$roost_group" 2>/dev/null && ((status == 0)); then
  echo "roost: killed the processes that the command left running" >&2
fi
if read -r failed_stage <"$ROOST_COMMAND_MARKER"; then
  echo "roost: a stage of a pipeline exited with status $failed_stage" >&2
fi
crashes=0
while read -r step; do ((crashes += step)); done <&201
if ((crashes > 0 && status == 0)); then
  echo "roost: bash crashed, and may have skipped a part of the command" >&2
  status=139
fi
exit "${failed_stage:-$status}"
