# shellcheck shell=bash
# Sourced by the scripts in this folder: finds a JDK 25 and runs Maven with it.

is_jdk_25() { [[ -x $1/bin/javac ]] && grep -qs '^JAVA_VERSION="25[."]' "$1/release"; }

use_jdk_25() {
  local on_path candidate
  on_path=$(realpath -q "$(command -v javac)" 2>/dev/null) || true
  for candidate in "${JAVA_HOME:-}" "${on_path%/bin/javac}" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* "${CONDA_PREFIX:-}/lib/jvm"; do
    if is_jdk_25 "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  cat >&2 <<'TEXT'
Roost needs JDK 25, and none was found. Install one, or set JAVA_HOME to one. For example:
  sudo apt install openjdk-25-jdk-headless     # Debian 13, Ubuntu 24.04 and later
  conda install -c conda-forge openjdk=25
TEXT
  return 1
}

maven() {
  use_jdk_25 || return
  if ! command -v mvn >/dev/null; then
    echo "Building Roost needs Maven 3.8 or later. Install it, for example with: sudo apt install maven" >&2
    return 1
  fi
  mvn --batch-mode --no-transfer-progress -Dstyle.color=never "$@"
}
