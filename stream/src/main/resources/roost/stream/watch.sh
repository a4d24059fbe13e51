# Runs in the command's own shell, before it. pipefail would change the command's course after
# `... | head`, so these traps only watch, until a stage of a pipeline has failed.
roost_fail() {
  echo "roost: a stage of a pipeline exited with status $1" >&2
  # Not by exiting, since a subshell's status may be ignored.
  echo "$1" >>"$ROOST_COMMAND_MARKER"
  kill -KILL 0
}

# Both checks take a pipeline's statuses, then the value that $_ must keep. 141 means that a later
# stage stopped reading.
roost_check_early_stages() {
  # An exit trap puts a command, and so this check, after a shell's last pipeline.
  if [[ $roost_shell == unsure$BASHPID ]]; then
    case `trap -p EXIT` in '' | "trap -- '' EXIT" | 'trap -- - EXIT') trap : EXIT ;; esac
  elif [[ $roost_shell != "$BASHPID" ]]; then
    trap : EXIT
  fi
  # Only CHLD comes after the last pipeline of an eval or of a piped loop. It disturbs wait, and
  # bash 5.2 misreads a $(...) while it is due.
  [[ $BASH_COMMAND != *[\$\<\>]\(* ]] || roost_substitutes=1
  if [[ $roost_substitutes || " $BASH_COMMAND " == *\ wait\ * ]]; then
    [[ $roost_hears_children != "$BASHPID" ]] || trap - CHLD
    roost_hears_children=
  elif [[ ($BASHPID != "$$" && ${roost_shell#unsure} != "$BASHPID") || " $BASH_COMMAND" == *\ eval\ * ]]; then
    trap "$roost_check" CHLD
    roost_hears_children=$BASHPID
  fi
  roost_earlier=$roost_statuses roost_statuses=${*:1:$#-1}
  # functrace would hand the command's own RETURN trap down to the functions that it calls.
  if [[ $BASH_COMMAND == trap\ *RETURN* ]]; then
    set +o functrace
  fi
  roost_shell=$BASHPID
  [[ $BASH_COMMAND != trap\ * ]] || roost_shell=unsure$BASHPID
  while (($# > 2)); do
    (($1 == 0 || $1 == 141)) || roost_fail "$1"
    shift
  done
}

# Bash calls it only for a status that the command doesn't test itself.
roost_check_last_stage() {
  (($# > 3)) || return 0
  # These two leave PIPESTATUS as an earlier pipeline set it: $1 is that of the command before.
  [[ ($BASH_COMMAND != '[['* && $BASH_COMMAND != '(('*) || $1 != "${*:2:$#-2}" ]] || return 0
  set -- "${@: -2:1}"
  (($1 == 0 || $1 == 141)) || roost_fail "$1"
}

roost_check='roost_check_early_stages "${PIPESTATUS[@]}" "$_"'
roost_shell='' roost_substitutes='' roost_hears_children='' roost_statuses='' roost_earlier=''
[[ $BASH_EXECUTION_STRING != *[\$\<\>]\(* ]] || roost_substitutes=1
set -o errtrace -o functrace
trap 'roost_check_last_stage "$roost_earlier" "${PIPESTATUS[@]}" "$_"' ERR
# A function's status replaces those of its last pipeline.
trap "$roost_check" RETURN
# The check is skipped where it has nothing to do, since a loop may run millions of commands.
trap 'case ${PIPESTATUS[1]-}$BASHPID:$BASH_COMMAND in *\(* | *eval* | *wait* | *trap*) '"$roost_check"' ;;
  "$roost_shell":*) ;; *) '"$roost_check"' ;; esac' DEBUG
