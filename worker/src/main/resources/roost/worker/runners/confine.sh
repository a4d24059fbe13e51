# shellcheck shell=bash
# Runs as root of new user and mount namespaces, changes what they show, and starts a runner there.
# Arguments: the most threads; pairs of a rule and a path, parents first; --; the runner's command.
# The rules: hidden, read-only, writable; from=FOLDER and size=BYTES, which put that folder or an
# empty one in memory there, writable; and link=TARGET, which restores a link that was covered.
# The rule lost is like hidden, for a path that may be missing, or on a disk that has failed.
# The rule inputs mounts an empty FUSE file system, if the machine lets it, for the runner to serve.
set -eu
threads=$1
shift
# A working folder would stay reachable under whatever covers it.
cd /
read -r _ user _ </proc/self/uid_map
read -r _ group _ </proc/self/gid_map

# Every path is opened before any is covered, so that a child can be shown inside a hidden parent.
declare -A rules sources
paths=() inputs=
while [[ $1 != -- ]]; do
  if [[ $1 == inputs ]]; then
    inputs=$2
  elif [[ $1 == hidden || $1 == lost ]]; then
    # It needs no source, and may be another account's.
    paths+=("$2") rules[$2]=$1
  elif [[ -r $2 ]]; then
    [[ $1 == from=* ]] && from=${1#from=} || from=$2
    exec {source}<"$from"
    paths+=("$2") rules[$2]=$1 sources[$2]=$source
  fi
  shift 2
done
shift

for path in "${paths[@]}"; do
  source=${sources[$path]:-} rule=${rules[$path]}
  if [[ $rule == lost || -e $path ]]; then
    :
  elif [[ $rule == link=* ]]; then
    mkdir --parents "${path%/*}" && ln --symbolic --force --no-target-directory "${rule#link=}" "$path"
  elif [[ $rule == hidden || -d /proc/self/fd/$source ]]; then
    mkdir --parents "$path"
  else
    install -D /dev/null "$path"
  fi
  case $rule in
    link=*) ;;
    hidden) mount --no-mtab --types tmpfs --options size=64k hidden "$path" ;;
    lost)
      mount --no-mtab --no-canonicalize --types tmpfs --options size=64k hidden "$path" 2>/dev/null ||
        [[ ! -e $path ]] || { echo "Cannot hide $path" >&2 && exit 1; }
      ;;
    size=*) mount --no-mtab --types tmpfs --options "$rule" private "$path" ;;
    *) mount --no-mtab --no-canonicalize --rbind "/proc/self/fd/$source" "$path" ;;
  esac
  [[ -z $source ]] || exec {source}<&-
done

stays_writable() { [[ ${rules[$1]:-} =~ ^(writable|from=|size=) ]]; }

# With a namespace of processes, this shell is the first in it, and no other mount stays writable.
if (($$ == 1)); then
  # The runner's own message queues, where the machine shows any.
  mount --no-mtab --types mqueue own /dev/mqueue 2>/dev/null || true
  # One call, mount_setattr, reaches even the mounts below a share that hangs. It takes Linux 5.12,
  # and the shell can't make it. The loop below does whatever is left.
  writable=(/proc /sys /dev /dev/pts)
  for path in "${paths[@]}"; do
    ! stays_writable "$path" || writable+=("$path")
  done
  # shellcheck disable=SC2016
  perl -e 'sub change { my ($path, $flags, @read_only) = @_; syscall(442, -1, $path, $flags, my $attributes = pack("Q4", @read_only), 32) }
    change("/", 0x8000, 1, 0); change($_, 0, 0, 1) for @ARGV' "${writable[@]}" 2>/dev/null || true
  mounts=$(findmnt --raw --noheadings --nocanonicalize --uniq --output TARGET --options rw \
    --types noproc,devtmpfs,devpts,sysfs,nsfs,autofs)
  mapfile -t paths <<<"$(printf %b "$mounts")"
fi
for path in "${paths[@]}"; do
  # A mount that has been covered is out of reach. To canonicalize would ask a share's server.
  stays_writable "$path" || mount --no-mtab --no-canonicalize --options remount,bind,ro "$path" 2>/dev/null ||
    ! mountpoint --quiet "$path" || { echo "Cannot make $path read-only" >&2 && exit 1; }
done

# When memory runs out, the kernel ends a job's process, and not a node.
echo 1000 2>/dev/null >/proc/self/oom_score_adj || true
# A job that forks without end leaves the worker some processes. A lower limit stays.
if (($$ == 1)); then
  [[ $(ulimit -u) == unlimited || $(ulimit -u) -gt $threads ]] || threads=$(ulimit -u)
  ulimit -u "$threads"
fi

start_runner() {
  # Without that package, nothing would answer for the mount.
  if [[ $inputs ]] && command -v fusermount3 >/dev/null && { exec {device}<>/dev/fuse; } 2>/dev/null &&
    mount --no-mtab --no-canonicalize --internal-only --types fuse \
      --options "ro,nosuid,nodev,fd=$device,rootmode=40000,user_id=0,group_id=0" roost "$inputs"; then
    export ROOST_INPUTS="$device $inputs"
  fi
  # From a further user namespace, these mounts can't be undone.
  exec unshare --user --map-user="$user" --map-group="$group" "$@"
}

(($$ == 1)) || start_runner "$@"
# The first process collects orphans, and its end ends all others.
(start_runner "$@") || exit
