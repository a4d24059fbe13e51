# Runs in the command's own shell, before it, and hears from the text that WatchedCommand adds.
# pipefail would change the command's course after `... | head`, so this only watches, until a stage
# of a pipeline has failed. Most functions take, last, the value that $_ must keep.
roost_fail() {
  # Not by exiting, since a subshell's status may be ignored.
  builtin echo "$1" >>"$roost_marker"
  builtin kill -KILL 0
}

# Takes whether the last stage is `tested`, then the statuses. 141: a later stage stopped reading.
roost_check_stages() {
  local unchecked=1
  [[ $1 != tested ]] || unchecked=2
  shift
  while (($# > unchecked)); do
    (($1 == 0 || $1 == 141)) || roost_fail "$1"
    shift
  done
}

roost_judge() {
  roost_earlier=${*:2:$#-2}
  roost_check_stages "$@"
}

# Bash calls it for a status that the command doesn't test, and before `set -e` ends the shell.
roost_check_error() {
  (($# > 3)) || return 0
  # These two leave PIPESTATUS as an earlier pipeline set it: $1 is that of the command before.
  [[ ($BASH_COMMAND != '[['* && $BASH_COMMAND != '(('*) || $1 != "${*:2:$#-2}" ]] || return 0
  roost_check_stages untested "${@:2}"
}

# The parent of a background pipeline's stage stands for it in $! and in jobs, so it hands signals on.
roost_adopt() {
  local status=$? signal
  roost_child='' roost_signal=''
  for signal in HUP INT QUIT TERM USR1 USR2 ALRM; do
    trap "roost_signal=$signal; roost_hand_on" "$signal"
  done
  return "$status"
}

roost_hand_on() {
  roost_interrupted=1
  [[ -z $roost_child || -z $roost_signal ]] || builtin kill -s "$roost_signal" "$roost_child" || :
}

roost_await() {
  local file status
  set +ef
  trap - ERR DEBUG RETURN CHLD EXIT
  # A pipe must end when the stage closes it.
  for file in /proc/self/fd/*; do
    file=${file##*/}
    ((file == 200)) || exec {file}>&-
  done
  exec 2>/dev/null
  # KILL can't be trapped, but it closes this pipe.
  exec 201> >(trap '' HUP TERM; TMOUT=0 read -r || builtin kill -KILL "$1")
  roost_child=$1
  roost_hand_on
  while [[ $roost_interrupted ]]; do
    roost_interrupted=''
    builtin wait "$1"
    status=$?
  done
  builtin echo >&201
  # A stage that the command stops has not failed.
  [[ $roost_signal ]] || roost_check_stages "$roost_stage" "$status" ''
  builtin exit "$status"
}

roost_marker=$ROOST_COMMAND_MARKER roost_earlier=''
roost_judge=roost_judge roost_adopt=roost_adopt roost_await=roost_await
set -o errtrace
trap 'roost_check_error "$roost_earlier" "${PIPESTATUS[@]}" "$_"' ERR
