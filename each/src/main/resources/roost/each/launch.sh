# shellcheck shell=bash
# Runs one task's programs, one after another, as the leader of a new session.
# Arguments: a marker file; a pipe to make, which takes each program's stdout and stderr; and a
# folder with programs that come before the machine's.
# An empty line asks for an order. That is words that end in NUL: their number, a folder, a file for stdout or nothing,
# and the program with its arguments. They are never parsed as commands. The answer is a line with
# the exit status. One more NUL says that the pipe has been read to its end.
# Variables have a prefix because the programs inherit any that --cmdenv has exported.

# Every process inherits these, so one that leaves the session can still be found.
exec 200<"$1"
export ROOST_COMMAND_MARKER=$1
roost_pipe=$2
command -p mkfifo "$roost_pipe" || exit
PATH=$3:$PATH

# The kernel sends TERM when the runner dies.
trap 'kill -KILL -- "-$roost_group"; exit 143' TERM
set -m # Each program gets a process group of its own.
while echo && read -r -d '' roost_count && mapfile -t -d '' -n "$roost_count" roost_words; do
  ((${#roost_words[@]} == roost_count)) || exit
  {
    cd -- "${roost_words[0]}" || exit 125
    [[ $TMPDIR != "$OLDPWD" ]] || TMPDIR=$PWD
    # The lock lasts until the last process has closed this stdout.
    [[ -z ${roost_words[1]} ]] || { exec >"${roost_words[1]}" && command -p flock --shared 1; } || exit 125
    exec -- "${roost_words[@]:2}"
  } </dev/null >"$roost_pipe" 2>&1 &
  roost_group=$!
  wait "$roost_group"
  roost_status=$?
  if ((roost_status != 0)); then
    kill -KILL -- "-$roost_group"
  elif [[ -f ${roost_words[1]} ]]; then
    command -p flock 9 9<"${roost_words[1]}" &
    wait "$!" || roost_status=125
  fi
  echo "$roost_status"
  read -r -d ''
  kill -KILL -- "-$roost_group"
done
