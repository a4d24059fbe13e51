package roost.hadoop;

import java.io.IOException;
import java.util.List;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.contract.AbstractFSContract;

/** What Roost claims, where Hadoop's specification leaves a choice. */
final class RoostContract extends AbstractFSContract {
  private static final List<String> CLAIMS =
      List.of(
          "test.root-tests-enabled",
          "is-case-sensitive",
          "create-visibility-delayed",
          "rename-creates-dest-dirs",
          "rename-returns-false-if-dest-exists",
          "rename-returns-false-if-source-missing",
          "supports-atomic-directory-delete",
          "supports-atomic-rename",
          "supports-block-locality",
          "supports-getfilestatus",
          "supports-positioned-readable",
          "supports-seek",
          "rejects-seek-past-eof",
          "supports-seek-on-closed-file",
          "supports-available-on-closed-file",
          "supports-strict-exceptions");

  RoostContract() {
    super(Cluster.conf());
    getConf().setBoolean("fs.roost.overwrite", true);
    CLAIMS.forEach(claim -> getConf().setBoolean(getConfKey(claim), true));
  }

  @Override
  public FileSystem getTestFileSystem() throws IOException {
    return getTestPath().getFileSystem(getConf());
  }

  @Override
  public String getScheme() {
    return "roost";
  }

  @Override
  public Path getTestPath() {
    return new Path("roost:///test");
  }
}
