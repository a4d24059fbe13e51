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
  # Only CHLD comes after the last pipeline of an eval or a piped case. It disturbs wait, and bash 5.2
  # misreads a $(...) while it is due.
  [[ $BASH_COMMAND != *[\$\<\>]\(* ]] || roost_substitutes=1
  if [[ $roost_watches_children && ($roost_substitutes || $BASH_COMMAND == wait*) ]]; then
    trap - CHLD
    roost_watches_children=
  elif [[ ! $roost_substitutes && ($BASH_COMMAND == eval\ * || $BASH_COMMAND == case\ *) ]]; then
    trap 'roost_check_early_stages "${PIPESTATUS[@]}" "$_"' CHLD
    roost_watches_children=1
  fi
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
  # These two leave PIPESTATUS as an earlier pipeline set it.
  [[ $# -gt 2 && $BASH_COMMAND != '[['* && $BASH_COMMAND != '(('* ]] || return 0
  set -- "${@: -2:1}"
  (($1 == 0 || $1 == 141)) || roost_fail "$1"
}

roost_shell='' roost_substitutes='' roost_watches_children=''
[[ $BASH_EXECUTION_STRING != *[\$\<\>]\(* ]] || roost_substitutes=1
# A piped loop or if runs no exit trap, unless it stands in braces.
shopt -s expand_aliases
alias for='{ for' while='{ while' until='{ until' select='{ select' done='done; }' if='{ if' fi='fi; }'
set -o errtrace -o functrace
trap 'roost_check_last_stage "${PIPESTATUS[@]}" "$_"' ERR
# A function's status replaces those of its last pipeline.
trap 'roost_check_early_stages "${PIPESTATUS[@]}" "$_"' RETURN
# The check is skipped where it has nothing to do, since a loop may run millions of commands.
trap 'case ${PIPESTATUS[1]-}$BASHPID:${BASH_COMMAND/*\(*/t} in "$roost_shell":[!tcew]* | "$roost_shell":echo*) ;;
  *) roost_check_early_stages "${PIPESTATUS[@]}" "$_" ;; esac' DEBUG
