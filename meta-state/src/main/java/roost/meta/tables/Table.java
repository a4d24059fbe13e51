package roost.meta.tables;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import roost.consensus.View;

/** A key is its table's letter, then big-endian numbers or a UTF-8 name. */
public enum Table {
  /** The one ClusterRecord. */
  CLUSTER('C'),
  /** Command id to Reply. */
  REPLIES('R'),
  /** A queue of ReplyAge. */
  REPLY_AGES('A'),
  /** 16 bits of a path's hash, to the last changes that left no link there; then the latest. */
  TOUCHED('b'),
  /** The one row of roost.meta.namespace.VacatedPaths. */
  VACATED('~'),
  /** Folder id and name to Link. */
  LINKS('L'),
  /** Folder id, name, a zero byte and the index at which the name went, to Link. */
  HISTORY('H'),
  /** Folder id to FolderRecord. */
  FOLDERS('Z'),
  /** Folder id and a byte that counts up, to NamePacket. */
  PACKED_NAMES('l'),
  /** The key of LINKS before which all are in their folders' totals. */
  COUNTED('X'),
  /** The last folder id given out. */
  FOLDER_IDS('F'),
  /** A queue of Departure. */
  DEPARTURES('D'),
  /** A queue of Orphan. */
  ORPHANS('O'),
  /** Job id and a bin's id, to Hold. */
  HELD('K'),
  /** The trash's clock, in milliseconds. */
  TRASH_CLOCK('Y'),
  /** There while the space of purged removals is awaited. */
  TRASH_GIVING('y'),
  /** Snapshot id to SnapshotRecord. The letter alone is there once any has been taken. */
  SNAPSHOTS('s'),
  /** Folder id, name, a zero byte and the index at which the link was copied, to Link. */
  FROZEN('z'),
  /** A folder's id or a file's identity, to FrozenCopies. */
  FROZEN_COPIES('i'),
  /** Folder id and a name, to nothing. */
  TRAILS('t'),
  /** A queue of Erasure. */
  ERASURES('x'),
  /** What stands for a purge, to the SnapshotIds that it has changed and not yet heard of. */
  ERASED_FROM('-'),
  /** A queue of PurgedCopies. */
  PURGED_COPIES('h'),
  /** A queue of Thaw. */
  THAWS('m'),
  /** A queue of Sift. */
  SIFTS('n'),
  /**
   * The id of a job's output folder, to Provenance. A running job's is under its id and a zero
   * byte.
   */
  PROVENANCE('j'),
  /** Upload id to OpenUpload. */
  UPLOADS('u'),
  /** Upload id and a part's number, to Link. */
  PARTS('p'),
  /** An owner's name to the Totals of the parts of her open uploads. */
  UPLOADED('v'),
  /** Folder id to Shares, for folders that have any, and for a root that has been changed. */
  SHARES('r'),
  /** Folder id and a reader's name, to the name of the guest who gave that share. */
  GUEST_SHARES('k'),
  /** A group's name, a zero byte and an analyst's name, to nothing. */
  MEMBERS('g'),
  /** Log index to AuditEntries. The letter alone leads to the AuditEnds. */
  AUDIT('a'),
  /** A host's name, a zero byte and the log index of its end, to Tenure. */
  TENURES('&'),
  /** A queue of QuotaRecount. */
  QUOTA_RECOUNTS('%'),
  /** Folder id to FolderQuota. The letter alone is there once any folder has had one. */
  FOLDER_QUOTAS('f'),
  /** An owner's name to Quota. */
  OWNER_QUOTAS('o'),
  /** An owner's name to the Totals by which payers change her use. */
  ATTIC_BILLS('$'),
  /**
   * Folder id and the digest of a purged path below it, to PurgeMark. The letter alone leads to the
   * number of roost.meta.namespace.LostPurges.
   */
  PURGE_MARKS('!'),
  /**
   * The id of a purged folder whose entries' past paths have no marks yet, to a PastPath with the
   * names that the purge gave.
   */
  UNMARKED_FOLDERS('?'),
  /** The one Revocations. */
  REVOCATIONS('w'),
  /** An analyst's name to the serial of her credential, once that has been rotated. */
  ROTATIONS('+'),
  /** A Revocations with only its ended rights, which no check of a right has to parse. */
  ENDED_RIGHTS('<'),
  /**
   * A moved file's first block and offset, to its folder's id. A folder id alone, to the log index
   * at which a file last left it.
   */
  MOVED_FILES('>'),
  /** A queue of the first Extent of each such file that has been freed. */
  MOVED_AND_FREED('='),
  /** Name to WorkerRecord. */
  WORKERS('W'),
  /** Group id to GroupRecord. */
  GROUPS('G'),
  /** The highest id of a forgotten group. */
  GROUP_IDS('N'),
  /** The one EraList. */
  ERAS('S'),
  /** The mark of a term that is over, to its last index. */
  REIGNS('V'),
  /** Block id to BlockRecord, for blocks with live bytes. */
  BLOCKS('B'),
  /** Block id and the end of a live range, to its start. The last ranges share one key. */
  RANGES('E'),
  /** The same for the freed ranges of blocks that are open or held. */
  FREED('e'),
  /** The one SeriesIndex. */
  SERIES('Q'),
  /** Job id and a byte, to a part of that job's generation. */
  GENERATIONS('q'),
  /** A series' key, an epoch, a letter for coming or going and a path, to GoneGroups. */
  CHANGES('c'),
  /** A queue of SpentChanges. */
  SPENT_CHANGES('d'),
  /** Job id to JobRecord. */
  JOBS('J'),
  /** The one JobIndex. */
  JOB_INDEX('I'),
  /** The one JobHistory. */
  JOB_HISTORY('^'),
  /** Job id, then phase and task, to TaskResult. */
  RESULTS('T'),
  /** Job id to JobProgress, for running jobs. */
  PROGRESS('P'),
  /** Job id and a log index, to the Timeline that that entry added. */
  TIMELINES('M'),
  /** A queue of Leftovers. */
  LEFTOVERS('U');

  /** Where the rest of a key starts, after the letter and one number. */
  public static final int SUFFIX_AT = 1 + Long.BYTES;

  static {
    Map<Byte, Table> byLetter = new HashMap<>();
    for (Table table : values()) {
      Table other = byLetter.put(table.letter, table);
      if (other != null) {
        throw new IllegalStateException(table + " and " + other + " share a letter");
      }
    }
  }

  private final byte letter;

  Table(char letter) {
    this.letter = (byte) letter;
  }

  public byte[] key() {
    return new byte[] {letter};
  }

  public byte[] key(long number) {
    return ByteBuffer.allocate(SUFFIX_AT).put(letter).putLong(number).array();
  }

  public byte[] key(byte[] name) {
    return ByteBuffer.allocate(1 + name.length).put(letter).put(name).array();
  }

  public byte[] key(long number, byte[] suffix) {
    return ByteBuffer.allocate(SUFFIX_AT + suffix.length)
        .put(letter)
        .putLong(number)
        .put(suffix)
        .array();
  }

  /** The number that follows a key's letter. */
  public static long number(byte[] key) {
    return ByteBuffer.wrap(key).getLong(1);
  }

  /** The name that follows that number. */
  public static String name(byte[] key) {
    return new String(key, SUFFIX_AT, key.length - SUFFIX_AT, UTF_8);
  }

  public View.Cursor scan(View view) {
    return view.scan(key(), new byte[] {(byte) (letter + 1)});
  }

  /** The keys that start with this number, from a suffix on. */
  public View.Cursor scan(View view, long number, byte[] from) {
    return view.scan(key(number, from), key(number + 1));
  }
}
