package roost.client.cluster;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import roost.client.FileLocation;
import roost.wire.Frames;
import roost.wire.GroupParts;
import roost.wire.MetaClient;
import roost.wire.RoostException;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.Command;
import roost.wire.proto.CreateFiles;
import roost.wire.proto.Entry;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Extent;
import roost.wire.proto.FileData;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.ListRequest;
import roost.wire.proto.NamedFile;
import roost.wire.proto.Occupants;
import roost.wire.proto.Paths;
import roost.wire.proto.Replaces;
import roost.wire.proto.StatReply;
import roost.wire.proto.StatRequest;
import roost.wire.proto.Totals;
import roost.wire.proto.WorkerInfo;

/** Look-ups by normalized path. */
public record Namespace(MetaClient meta) {
  public static Command.Builder create(List<NamedFile> files, List<String> folders) {
    return Command.newBuilder()
        .setCreateFiles(CreateFiles.newBuilder().addAllFiles(files).addAllFolders(folders));
  }

  public static RoostException taken(String path) {
    return new RoostException(
        ErrorCode.ALREADY_EXISTS,
        path + " already exists, and Roost never overwrites. Remove it or choose another path.");
  }

  /** Of an entry from {@link #stat}, or from a listing that asked for totals. */
  public static Totals totals(Entry entry) throws RoostException {
    if (!entry.getFolder()) {
      return Totals.newBuilder().setFiles(1).setBytes(entry.getData().getSize()).build();
    }
    if (entry.getRestricted()) {
      throw new RoostException(
          ErrorCode.DENIED, "Cannot count " + entry.getPath() + ": you may not read all of it");
    }
    if (!entry.hasTotals()) {
      throw new RoostException(
          ErrorCode.UNAVAILABLE,
          "The files that an earlier release stored are still being counted. Try again in a minute");
    }
    return entry.getTotals();
  }

  /** For a caller who won't read the file. */
  public StatReply look(String path) throws IOException {
    return meta.read(
        MetaMethods.STAT, StatRequest.newBuilder().setPath(path).setOnlyLooking(true).build());
  }

  /** A file's data can be read, so the audit trail counts this as a read. */
  public StatReply stat(String path) throws IOException {
    return meta.read(MetaMethods.STAT, StatRequest.newBuilder().setPath(path).build());
  }

  public StatReply statFile(String path) throws IOException {
    return requireFile(stat(path), path);
  }

  private static StatReply requireFile(StatReply reply, String path) throws RoostException {
    if (reply.getEntry().getFolder()) {
      throw new RoostException(ErrorCode.INVALID, path + " is a folder. Name a file in it.");
    }
    return reply;
  }

  public List<FileLocation> locate(String path) throws IOException {
    StatReply file = requireFile(look(path), path);
    return locate(file.getEntry().getData(), byGroup(file.getLocationsList()));
  }

  /** Each extent's stand-ins follow its holders. */
  public static List<FileLocation> locate(FileData data, Map<Integer, GroupLocation> groups) {
    List<FileLocation> locations = new ArrayList<>();
    long offset = 0;
    for (Extent extent : data.getExtentsList()) {
      GroupLocation group =
          groups.getOrDefault(Frames.group(extent.getBlock()), GroupLocation.getDefaultInstance());
      List<WorkerInfo> replicas = GroupParts.sourcesOf(extent.getBlock(), group);
      locations.add(new FileLocation(offset, extent.getLength(), replicas));
      offset += extent.getLength();
    }
    return locations;
  }

  public static Map<Integer, GroupLocation> byGroup(List<GroupLocation> locations) {
    Map<Integer, GroupLocation> groups = new HashMap<>();
    locations.forEach(location -> groups.put(location.getGroup(), location));
    return groups;
  }

  public boolean exists(String path) throws IOException {
    return find(path, true) != null;
  }

  /** As {@link #stat}, but null if nothing is there. */
  public @Nullable Entry find(String path) throws IOException {
    return find(path, false);
  }

  /** The same for {@link #look} too. */
  public @Nullable Entry find(String path, boolean onlyLooking) throws IOException {
    try {
      return (onlyLooking ? look(path) : stat(path)).getEntry();
    } catch (RoostException e) {
      if (e.code() == ErrorCode.NOT_FOUND) {
        return null;
      }
      throw e;
    }
  }

  /** By the index of each path that is taken: its entry, or a file in the way of its folders. */
  public Map<Integer, Entry> occupants(List<String> paths) throws IOException {
    return occupants(Paths.newBuilder().addAllPaths(paths).build()).getEntriesMap();
  }

  public Occupants occupants(Paths paths) throws IOException {
    return meta.call(MetaMethods.OCCUPANTS, paths);
  }

  /** Spares an upload whose commit would be refused. Only the commit decides. */
  public void checkFree(String path) throws IOException {
    checkFree(path, Replaces.NO_FILE);
  }

  public void checkFree(String path, Replaces replaces) throws IOException {
    Entry obstacle = obstacle(path, replaces);
    if (obstacle != null) {
      throw taken(obstacle.getPath());
    }
  }

  /** What a new file would be refused for: an entry at its path, or a file above it. */
  public @Nullable Entry obstacle(String path, Replaces replaces) throws IOException {
    Entry occupant = occupants(List.of(path)).get(0);
    if (occupant == null || occupant.getFolder() || !occupant.getPath().equals(path)) {
      return occupant;
    }
    boolean empty = occupant.getData().getSize() == 0;
    return replaces == Replaces.ANY_FILE || (empty && replaces == Replaces.EMPTY_FILE)
        ? null
        : occupant;
  }

  /** Null if the path is free. Fails if a file is there, or where one of its parents would be. */
  public @Nullable Entry folderAt(String path) throws IOException {
    Entry occupant = occupants(List.of(path)).get(0);
    if (occupant != null && !occupant.getFolder()) {
      throw taken(occupant.getPath());
    }
    return occupant;
  }

  /** Some of a folder's entries, with extents, from a name on. None if the path is no folder. */
  public List<Entry> page(String path, String from, int most) throws IOException {
    List<Entry> page = new ArrayList<>();
    ListRequest.Builder request = ListRequest.newBuilder().setPath(path).setFrom(from);
    return visit(request.setMostEntries(most), page::add) ? page : List.of();
  }

  /** Shows all below a folder, with extents. False if the visitor stops, or the folder goes. */
  public boolean walk(String path, Predicate<Entry> visitor) throws IOException {
    return visit(ListRequest.newBuilder().setPath(path).setRecursive(true), visitor);
  }

  private boolean visit(ListRequest.Builder request, Predicate<Entry> visitor) throws IOException {
    try (var entries = new EntryStream(meta, request.setWithExtents(true).build())) {
      for (Entry entry = entries.next(); entry != null; entry = entries.next()) {
        if (!visitor.test(entry)) {
          return false;
        }
      }
      return true;
    } catch (RoostException e) {
      if (e.code() != ErrorCode.NOT_FOUND && e.code() != ErrorCode.INVALID) {
        throw e;
      }
      return false;
    }
  }

  public EntryStream list(String path, boolean recursive, boolean withExtents) throws IOException {
    ListRequest.Builder request = ListRequest.newBuilder().setPath(path);
    return new EntryStream(
        meta, request.setRecursive(recursive).setWithExtents(withExtents).build());
  }

  public EntryStream listToRead(String path, boolean recursive) throws IOException {
    ListRequest.Builder request = ListRequest.newBuilder().setPath(path).setRecursive(recursive);
    return new EntryStream(meta, request.setWithExtents(true).setToRead(true).build());
  }
}
