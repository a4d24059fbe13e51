package roost.cli.nodes;

import static java.nio.file.attribute.PosixFilePermission.GROUP_READ;
import static java.nio.file.attribute.PosixFilePermission.GROUP_WRITE;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_READ;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_WRITE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import roost.client.ClientConfig;
import roost.client.ConfigFile;
import roost.wire.RoostException;
import roost.wire.access.Security;
import roost.wire.access.Tls;
import roost.wire.proto.ErrorCode;

/**
 * What a node takes from its file, besides the flags that {@link FlagsFromFile} fills in.
 *
 * @param secretFolders the folders of that file and of the TLS key, which tasks must not see
 */
record NodeFile(ClientConfig cluster, Security security, List<Path> secretFolders) {
  static NodeFile load(Path path) throws IOException {
    ConfigFile file = ConfigFile.read(path);
    ClientConfig cluster = ClientConfig.from(file);
    Path folder = secretFolder(path);
    Optional<Path> key = file.get("tls-key").map(path::resolveSibling);
    Path keyFolder = key.isPresent() ? secretFolder(key.get()) : folder;
    Tls tls = key.isPresent() ? Tls.of(cluster.tls()).withKey(key.get()) : Tls.of(cluster.tls());
    try {
      Security security = new Security(cluster.secret(), tls, file.list("withdrawn"));
      return new NodeFile(cluster, security, List.of(folder, keyFolder));
    } catch (IllegalArgumentException e) {
      throw file.invalid(String.valueOf(e.getMessage()));
    }
  }

  private static Path secretFolder(Path secret) throws IOException {
    Path real = secret.toRealPath();
    if (!Collections.disjoint(
        Files.getPosixFilePermissions(real),
        Set.of(GROUP_READ, GROUP_WRITE, OTHERS_READ, OTHERS_WRITE))) {
      throw new RoostException(
          ErrorCode.INVALID,
          "%s holds a secret, and is open to other users. Run: chmod 600 %s".formatted(real, real));
    }
    return real.resolveSibling("");
  }
}
