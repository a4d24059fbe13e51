package roost.mount.fuse;

import java.io.IOException;

/** The kernel gets ESTALE. Where a program gave a path, it looks that up again and starts over. */
final class Stale extends IOException {
  private static final long serialVersionUID = 1;
}
