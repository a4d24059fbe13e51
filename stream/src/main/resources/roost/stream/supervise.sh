# Runs the stages of one streamed command, as the leader of a new session.
# Arguments: the number of stages, the stages, then the command's own arguments.
# If a stage fails, this exits with its status. Otherwise it closes its outputs and exits with 0
# once lines are written to its stdin, which is then a new pipe.
# Variables have a prefix because the stages inherit any that --cmdenv has exported.

# Every process inherits this limit, so one that leaves the session can still be found.
ulimit -x "${roost_mark:?}" 2>/dev/null
unset roost_mark
roost_stages=("${@:2:$1}")
shift $(($1 + 1))
roost_arguments=("$@")

roost_stage() {
  # Shipped programs come first, but only for the command.
  PATH=$PWD:$PATH exec "$BASH" -c "${roost_stages[$1]}" "$0" "${roost_arguments[@]}"
}

# Runs the stages from number $1 on. The `cat` after a stage dies of SIGPIPE (141) only if the next stage
# stopped reading before the end of its input, and only then is the stage's own 141 no failure.
roost_pipeline() {
  (($1 + 1 < ${#roost_stages[@]})) || roost_stage "$1"
  roost_stage "$1" | command -p cat | roost_pipeline $(($1 + 1))
  local roost_own=${PIPESTATUS[0]} roost_copy=${PIPESTATUS[1]} roost_rest=${PIPESTATUS[2]}
  if ((roost_copy == 141)); then
    roost_copy=0
    ((roost_own != 141)) || roost_own=0
  fi
  ((roost_own == 0)) || echo "roost: stage $(($1 + 1)) of the pipeline exited with status $roost_own" >&2
  return $((roost_rest ? roost_rest : roost_own ? roost_own : roost_copy))
}

# The kernel sends TERM when the runner dies.
trap 'kill -KILL -- "-${roost_group:-$!}"; exit 143' TERM
set -m # The command gets a process group of its own.
roost_pipeline 0 &
roost_group=$!
set +m
exec <&-
wait "$roost_group" 2>/dev/null || {
  roost_status=$?
  kill -KILL -- "-$roost_group" 2>/dev/null
  exit "$roost_status"
}

# Java closes a process's pipes when it exits, which would cut off what background processes still write.
exec <> <(:) >&- 2>&- || exit
# Bash puts off the trap of a TERM that comes just before `read` until that returns.
until read -r -t 1; do :; done
