# Runs in the command's own shell, before it. pipefail would change the command's course after
# `... | head`, so these traps only watch, until a stage of a pipeline has failed.
# Shell sets roost_traps above this text.
roost_fail() {
  # Not by exiting, since a subshell's status may be ignored.
  echo "$1" >>"$ROOST_COMMAND_MARKER"
  kill -KILL 0
}

# Takes statuses, then one more value. 141 means that a later stage stopped reading.
roost_check_all_but_one() {
  while (($# > 1)); do
    (($1 == 0 || $1 == 141)) || roost_fail "$1"
    shift
  done
}

# Both checks take a pipeline's statuses, then the value that $_ must keep.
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
    [[ $roost_hears_children != "$BASHPID" ]] || roost_stop_hearing_children
    roost_hears_children=
  elif [[ $roost_traps != ALL || $BASH_COMMAND == *0\<\&0* || $BASH_COMMAND == *roost_await* ]]; then
    : # The trap isn't needed. The two patterns show a stage's parent.
  elif [[ ($BASHPID != "$$" && ${roost_shell#unsure} != "$BASHPID") || " $BASH_COMMAND" == *\ eval\ * ]]; then
    trap "$roost_at_child" CHLD
    roost_hears_children=$BASHPID
  fi
  roost_earlier=$roost_statuses roost_statuses=${*:1:$#-1}
  # functrace would hand the command's own RETURN trap down to the functions that it calls.
  if [[ $BASH_COMMAND == trap\ * ]]; then
    # The signal's name may be in any case, but a `return` in the trap's action is not one.
    roost_return='[Rr][Ee][Tt][Uu][Rr][Nn]' roost_arguments=${BASH_COMMAND#trap }
    if [[ $BASH_COMMAND == *RETURN* || "${roost_arguments##*[\'\"]} " == *\ $roost_return\ * ||
      $roost_arguments == *[!-]\ [\'\"]${roost_return}[\'\"]* ]]; then
      set +o functrace
    fi
  fi
  roost_shell=$BASHPID
  [[ $BASH_COMMAND != trap\ * ]] || roost_shell=unsure$BASHPID roost_has_traps=1
  (($# < 3)) || roost_check_all_but_one "${@:1:$#-1}"
}

# The same check, which leaves the traps alone: removed from within, a CHLD trap stays due.
roost_check_statuses() {
  (($# < 3)) || roost_check_all_but_one "${@:1:$#-1}"
}

# Bash crashes if the CHLD trap is removed while it is due.
roost_stop_hearing_children() {
  trap '#' CHLD # It must not become due again as it runs.
  roost_run_due_traps
  # A job can still end just here, and a subshell's crash may be ignored, so supervise.sh counts.
  roost_note 1
  trap - CHLD
  roost_run_due_traps
  roost_note -1
}

# A trap can stay due until a signal that the command traps, so one that means nothing comes first.
roost_run_due_traps() {
  [[ $roost_has_traps || $BASH_EXECUTION_STRING == *trap* ]] || return 0
  # While bash blocks CHLD it is starting a pipeline, which a trap in a trap would break up.
  builtin read -r -d '' roost_state </proc/self/status || :
  [[ $roost_state == *SigBlk:????????????[02468ace]* ]] || return 0
  trap '#' URG
  builtin kill -URG "$BASHPID"
  trap - URG
}

roost_note() {
  builtin echo "$1" 2>/dev/null >>"/proc/$PPID/fd/201" || :
}

# Bash calls it only for a status that the command doesn't test itself.
roost_check_last_stage() {
  (($# > 3)) || return 0
  # These two leave PIPESTATUS as an earlier pipeline set it: $1 is that of the command before.
  [[ ($BASH_COMMAND != '[['* && $BASH_COMMAND != '(('*) || $1 != "${*:2:$#-2}" ]] || return 0
  roost_check_all_but_one "${@:2}"
}

# The next three are called by the text that Reporters adds, in a shell that they end.
# This takes the status to end with, the highest that the last stage may have, and all the stages'.
roost_judge() {
  builtin trap - RETURN # It may be the command's own.
  roost_check_all_but_one "${@:3}"
  ((${@: -1} <= $2)) || roost_check_all_but_one "${@: -1}" ''
  builtin exit "$1"
}

# Takes the status to end with, then an eval's words. Prints a check that may follow them, unless it
# would become a part of their text or hide that they hold no command.
roost_follow() {
  builtin trap - ERR DEBUG RETURN EXIT
  builtin set +exu
  builtin printf -v roost_text '%s ' "${@:2}"
  roost_text=${roost_text% }
  if [[ $roost_text == *\|* && $roost_text =~ ^[[:space:]]*[^[:space:]\#\\] && $roost_text != *\\ &&
    -z `exec 2>&1; "$BASH" -n -c -- "$roost_text" || builtin echo failed` ]]; then
    builtin printf '\n%s' '(roost_judge "$?" 255 "${PIPESTATUS[@]}") && :'
  fi
  builtin exit "$1"
}

# Takes the process of a background pipeline's stage, and the highest status that it may have.
roost_await() {
  builtin trap - ERR DEBUG RETURN EXIT
  builtin set +efx
  # A pipe must end when the stage closes it.
  for roost_file in /proc/self/fd/*; do
    roost_file=${roost_file##*/}
    [[ $roost_file == 200 && /proc/self/fd/200 -ef ${ROOST_COMMAND_MARKER-} ]] || exec {roost_file}>&-
  done
  builtin wait "$1"
  roost_judge "$?" "$2" "$?"
}

roost_check='roost_check_early_stages "${PIPESTATUS[@]}" "$_"'
# Without functrace, no other trap sees a $(...) in a function.
roost_at_child='case $- in *T*) roost_check_statuses "${PIPESTATUS[@]}" "$_" ;; *) '"$roost_check"' ;; esac'
roost_judge=roost_judge roost_await=roost_await roost_follow=roost_follow
roost_shell='' roost_substitutes='' roost_has_traps='' roost_hears_children='' roost_statuses='' roost_earlier=''
[[ $BASH_EXECUTION_STRING != *[\$\<\>]\(* ]] || roost_substitutes=1
if [[ $roost_traps != NONE ]]; then
  set -o errtrace -o functrace
  trap 'roost_check_last_stage "$roost_earlier" "${PIPESTATUS[@]}" "$_"' ERR
  # A function's status replaces those of its last pipeline.
  trap "$roost_check" RETURN
  # The check is skipped where it has nothing to do, since a loop may run millions of commands.
  trap 'case ${PIPESTATUS[1]-}$BASHPID:$BASH_COMMAND in *\(* | *eval* | *wait* | *trap*) '"$roost_check"' ;;
    "$roost_shell":*) ;; *) '"$roost_check"' ;; esac' DEBUG
fi
