# shellcheck shell=bash
# Runs as root of new user and mount namespaces, shows files and folders in their places, and starts a
# program there. Arguments: pairs of what to show and its place; --; the program's command.
read -r _ roost_user _ </proc/self/uid_map
read -r _ roost_group _ </proc/self/gid_map
while [[ $1 != -- ]]; do
  command -p mount --no-mtab --no-canonicalize --bind "$1" "$2" || exit 125
  shift 2
done
exec /usr/bin/unshare --user --map-user="$roost_user" --map-group="$roost_group" "$@"
