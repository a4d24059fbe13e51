package roost.hadoop;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import roost.client.RoostClient;
import roost.client.cluster.EntryStream;
import roost.client.cluster.Namespace;
import roost.client.cluster.RoostPaths;
import roost.wire.RoostException;
import roost.wire.proto.Command;
import roost.wire.proto.Entry;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Move;

/** Moves what a folder holds into another, which others may be adding to. It replaces nothing. */
record FolderMerge(RoostClient client, String from, String to) {
  /** A message may have 16 MiB. */
  private static final int MOST_AT_ONCE_BYTES = 4 << 20;

  /** The step is too large, the cluster's format too old, or its leader is. Nothing has moved. */
  private static final Set<ErrorCode> MAY_WORK_ONE_BY_ONE =
      Set.of(ErrorCode.INVALID, ErrorCode.DENIED, ErrorCode.ALREADY_EXISTS);

  /** In one step if it can. Both folders must exist. */
  void run() throws IOException {
    // Files only, since a move makes their folders, or accepts those that another job has made.
    List<String> files = new ArrayList<>();
    try (EntryStream entries = new Namespace(client.meta()).list(from, true, false)) {
      for (Entry entry = entries.next(); entry != null; entry = entries.next()) {
        if (!entry.getFolder()) {
          files.add(RoostPaths.below(from, entry.getPath()));
        }
      }
    }
    if (files.size() < 2 || !movedTogether(files)) {
      moveOneByOne(files);
    }
  }

  private boolean movedTogether(List<String> files) throws IOException {
    Move move = Move.newBuilder().setFrom(from).setTo(to).addAllOnly(files).build();
    if (move.getSerializedSize() > MOST_AT_ONCE_BYTES) {
      return false;
    }
    try {
      client.meta().mutate(Command.newBuilder().setMove(move));
      return true;
    } catch (RoostException e) {
      if (MAY_WORK_ONE_BY_ONE.contains(e.code())) {
        return false;
      }
      throw e;
    }
  }

  private void moveOneByOne(List<String> files) throws IOException {
    int moved = 0;
    try {
      for (; moved < files.size(); moved++) {
        move(files.get(moved), from, to);
      }
    } catch (IOException failure) {
      try {
        for (String file : files.subList(0, moved)) {
          move(file, to, from);
        }
      } catch (IOException e) {
        failure.addSuppressed(e);
      }
      throw failure;
    }
  }

  private void move(String file, String source, String target) throws IOException {
    client.move(RoostPaths.child(source, file), RoostPaths.child(target, file));
  }
}
