# shellcheck shell=bash
# Runs one task's programs, one after another, as the leader of a new session.
# Arguments: a pipe to make, which takes each program's stdout and stderr; and a
# folder with programs that come before the machine's.
# An empty line asks for an order. That is words that end in NUL: their number, a folder, a file for stdout or nothing,
# and the program with its arguments. They are never parsed as commands. The answer is a line with
# the exit status. One more NUL says that the run's processes are gone.
# Variables have a prefix because the programs inherit any that --cmdenv has exported.

# Every process inherits this limit, so one that leaves the session can still be found.
ulimit -x "${roost_mark:?}" 2>/dev/null
unset roost_mark
roost_pipe=$1
command -p mkfifo "$roost_pipe" "$roost_pipe.stdout" || exit
PATH=$2:$PATH

# The kernel sends TERM when the runner dies.
trap 'kill -KILL -- "-$roost_group"; exit 143' TERM
while echo && read -r -d '' roost_count && mapfile -t -d '' -n "$roost_count" roost_words; do
  ((${#roost_words[@]} == roost_count)) || exit
  roost_saver=
  if [[ -n ${roost_words[1]} ]]; then
    # Many programs ignore a failed write to stdout, so they don't get the file itself.
    command -p cat 2>"$roost_pipe" <"$roost_pipe.stdout" >"${roost_words[1]}" &
    roost_saver=$!
  fi
  set -m # Each program gets a process group of its own.
  {
    [[ -z $roost_saver ]] || exec >"$roost_pipe.stdout"
    cd -- "${roost_words[0]}" || exit 125
    [[ $TMPDIR != "$OLDPWD" ]] || TMPDIR=$PWD
    exec -- "${roost_words[@]:2}"
  } </dev/null >"$roost_pipe" 2>&1 &
  roost_group=$!
  set +m # Or `wait` would return when the program is paused.
  wait "$roost_group"
  roost_status=$?
  ((roost_status == 0)) || kill -KILL -- "-$roost_group"
  [[ -z $roost_saver ]] || wait "$roost_saver" || roost_status=125
  echo "$roost_status"
  read -r -d ''
done
