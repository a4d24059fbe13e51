package roost.mount.fuse;

import static roost.mount.fuse.Libfuse.Function.ADD_ENTRY;
import static roost.mount.fuse.Libfuse.Function.REPLY_BYTES;
import static roost.mount.fuse.Libfuse.Function.REPLY_ENTRY;
import static roost.mount.fuse.Libfuse.Function.REPLY_ERROR;
import static roost.mount.fuse.Libfuse.Function.REPLY_OPEN;
import static roost.mount.fuse.Libfuse.Function.REPLY_STATFS;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.charset.CharacterCodingException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import roost.client.cluster.RoostPaths;
import roost.mount.fuse.Tree.Node;
import roost.wire.RoostException;

/** Answers the kernel's requests from a {@link Tree}, each exactly once. Thread-safe. */
final class Operations {
  /** With its place in {@code struct fuse_lowlevel_ops}. */
  enum Kind {
    LOOKUP(2),
    GETATTR(4),
    OPEN(14),
    READ(15),
    RELEASE(18),
    OPENDIR(20),
    RELEASEDIR(22),
    STATFS(24),
    READDIRPLUS(41);

    final int place;

    Kind(int place) {
      this.place = place;
    }
  }

  private static final int ENOENT = 2;
  private static final int EIO = 5;
  private static final int EACCES = 13;
  private static final int ESTALE = 116;

  /** How long the kernel may go by an answer. It keeps no answer that a name is free. */
  private static final double VALID_SECONDS = 1;

  private static final long INODE_BYTES = 128 << 20;
  private static final long PAGE_BYTES = 64 << 20;
  private static final String[] DOTS = {".", ".."};

  /** libfuse has ten threads or so, and the kernel asks for 1 MiB at most by default. */
  private static final ThreadLocal<MemorySegment> BUFFER =
      ThreadLocal.withInitial(() -> MemorySegment.NULL);

  private record OpenFile(long inode, Node node, Tree.Content content) {}

  private final Tree tree;
  private final Structs.Owner owner;
  private final Consumer<Throwable> failures;
  private final Inodes inodes = new Inodes(INODE_BYTES);
  private final Map<Long, OpenFile> files = new ConcurrentHashMap<>();
  private final Map<Long, OpenFolder> folders = new ConcurrentHashMap<>();
  private final PageRoom pageRoom = new PageRoom(PAGE_BYTES);
  private final CachedPages pages = new CachedPages(System::nanoTime, Thread::startVirtualThread);
  private final AtomicLong handles = new AtomicLong();

  Operations(Tree tree, Structs.Owner owner, Consumer<Throwable> failures) {
    this.tree = tree;
    this.owner = owner;
    this.failures = failures;
  }

  CachedPages pages() {
    return pages;
  }

  /** The arguments are those of the callback in C. A throw would end the JVM. */
  void serve(Kind kind, long request, long inode, long third, long fourth, long fifth) {
    try (Arena arena = Arena.ofConfined()) {
      switch (kind) {
        case LOOKUP -> lookUp(arena, request, inode, third);
        case GETATTR -> describe(arena, request, inode, third);
        case OPEN -> open(request, inode, third);
        case READ -> read(request, third, fourth, fifth);
        case OPENDIR -> openFolder(request, inode, third);
        case READDIRPLUS -> list(arena, request, inode, third, fourth, fifth);
        case STATFS -> REPLY_STATFS.call(request, Structs.statvfs(arena).address());
        case RELEASE, RELEASEDIR -> {
          release(Structs.handleIn(third));
          REPLY_ERROR.call(request, 0);
        }
      }
    } catch (Throwable e) {
      int number = numberOf(kind, e);
      REPLY_ERROR.call(request, number);
      if (number == EIO) {
        failures.accept(e);
      }
    }
  }

  private static int numberOf(Kind kind, Throwable error) {
    int number = numberOf(error);
    return switch (kind) {
      case READ, GETATTR -> number == ESTALE ? ESTALE : EIO;
      // The C library takes ENOENT for the end of a listing.
      case READDIRPLUS -> number == ENOENT ? ESTALE : number;
      default -> number;
    };
  }

  private static int numberOf(Throwable error) {
    return switch (error) {
      case Stale _ -> ESTALE;
      case CharacterCodingException _ -> ENOENT;
      case RoostException refusal ->
          switch (refusal.code()) {
            case NOT_FOUND, INVALID -> ENOENT;
            case DENIED -> EACCES;
            default -> EIO;
          };
      default -> EIO;
    };
  }

  private Node nodeOf(long inode) throws Stale {
    Node node = inodes.nodeOf(inode);
    if (node != null) {
      return node;
    }
    return files.values().stream()
        .filter(file -> file.inode == inode)
        .map(OpenFile::node)
        .findAny()
        .orElseThrow(Stale::new);
  }

  private void lookUp(Arena arena, long request, long folder, long name) throws IOException {
    long asked = System.nanoTime();
    Node found = tree.find(RoostPaths.child(nodeOf(folder).path(), Structs.name(name)));
    REPLY_ENTRY.call(request, entry(arena, inodes.numberOf(found), found, asked));
  }

  private long entry(Arena arena, long inode, Node node, long askedNanos) {
    double left = Math.max(0, VALID_SECONDS - (System.nanoTime() - askedNanos) / 1e9);
    return Structs.entry(arena, inode, node, owner, left).address();
  }

  /**
   * A node never changes. But the kernel also asks, with the file's handle, before it serves a read
   * from its cache once the last answer has run out. So only that answer may be kept.
   */
  private void describe(Arena arena, long request, long inode, long fileInfo) throws IOException {
    OpenFile file = fileInfo == 0 ? null : files.get(Structs.handleIn(fileInfo));
    if (file != null) {
      pages.confirm(inode, file.content);
    }
    Node node = file == null ? nodeOf(inode) : file.node;
    double valid = file != null || node.folder() ? VALID_SECONDS : 0;
    Libfuse.replyAttributes(request, Structs.stat(arena, inode, node, owner), valid);
  }

  private void open(long request, long inode, long fileInfo) throws IOException {
    Node node = nodeOf(inode);
    long handle = handles.incrementAndGet();
    Tree.Content content = tree.open(node).orElseThrow(Stale::new);
    files.put(handle, new OpenFile(inode, node, content));
    pages.opened(inode, content);
    Structs.keepCachedPages(fileInfo);
    replyOpen(request, fileInfo, handle);
  }

  private void openFolder(long request, long inode, long fileInfo) throws IOException {
    long handle = handles.incrementAndGet();
    folders.put(handle, new OpenFolder(tree, nodeOf(inode), pageRoom));
    replyOpen(request, fileInfo, handle);
  }

  private void replyOpen(long request, long fileInfo, long handle) {
    Structs.setHandle(fileInfo, handle);
    // If the program has been interrupted, the kernel sends no release.
    if ((int) REPLY_OPEN.call(request, fileInfo) != 0) {
      release(handle);
    }
  }

  private void release(long handle) {
    OpenFolder folder = folders.remove(handle);
    if (folder != null) {
      folder.close();
    }
    OpenFile file = files.remove(handle);
    if (file != null) {
      pages.closed(file.inode, file.content);
      file.content.close();
    }
  }

  private void read(long request, long wanted, long position, long fileInfo) throws IOException {
    OpenFile file = Objects.requireNonNull(files.get(Structs.handleIn(fileInfo)));
    long length = Math.clamp(file.node.size() - position, 0, wanted);
    MemorySegment bytes = buffer(length);
    if (length > 0) {
      pages.confirmAnd(
          file.inode, file.content, () -> file.content.read(position, bytes.asByteBuffer()));
    }
    REPLY_BYTES.call(request, bytes.address(), length);
  }

  /** An entry's place, from 1, is where the next request goes on. The two dots come first. */
  private void list(Arena arena, long request, long inode, long room, long after, long fileInfo)
      throws IOException {
    OpenFolder open = Objects.requireNonNull(folders.get(Structs.handleIn(fileInfo)));
    OpenFolder.Page page = open.from(Math.max(0, after - DOTS.length));
    long out = buffer(room).address();
    long used = 0;
    var entries = page.entries().iterator();
    for (long place = after; place < DOTS.length || entries.hasNext(); place++) {
      boolean dots = place < DOTS.length;
      Node node = dots ? open.folder : entries.next();
      long name = arena.allocateFrom(dots ? DOTS[(int) place] : node.name()).address();
      long entry = entry(arena, dots ? inode : inodes.numberOf(node), node, page.askedNanos());
      long needed = ADD_ENTRY.call(request, out + used, room - used, name, entry, place + 1);
      if (needed > room - used) {
        break;
      }
      used += needed;
    }
    REPLY_BYTES.call(request, out, used);
  }

  private static MemorySegment buffer(long bytes) {
    if (BUFFER.get().byteSize() < bytes) {
      BUFFER.set(Arena.ofAuto().allocate(bytes, Long.BYTES));
    }
    return BUFFER.get().asSlice(0, bytes);
  }
}
