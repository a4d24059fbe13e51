# Watches the pipelines that WatchedCommand can't see, such as those of an eval or a sourced file.
# It follows watch.sh. The check takes a pipeline's statuses, then the value that $_ must keep.
roost_check_early_stages() {
  # An exit trap puts a command, and so this check, after a shell's last pipeline.
  if [[ $roost_shell == unsure$BASHPID ]]; then
    # Printing fails if there is one. A $(...) here makes bash 4.4 lose a running stage's status.
    ! trap -p EXIT >&- 2>&- || trap : EXIT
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
  roost_check_stages tested "$@"
}

roost_check='roost_check_early_stages "${PIPESTATUS[@]}" "$_"'
roost_shell='' roost_substitutes='' roost_hears_children='' roost_statuses=''
[[ $BASH_EXECUTION_STRING != *[\$\<\>]\(* ]] || roost_substitutes=1
set -o functrace
# A function's status replaces those of its last pipeline.
trap "$roost_check" RETURN
# The check is skipped where it has nothing to do, since a loop may run millions of commands.
trap 'case ${PIPESTATUS[1]-}$BASHPID:$BASH_COMMAND in *\(* | *eval* | *wait* | *trap*) '"$roost_check"' ;;
  "$roost_shell":*) ;; *) '"$roost_check"' ;; esac' DEBUG
