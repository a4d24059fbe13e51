package roost.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Modifier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Users' programs name these types, so they stay where a release has put them. */
class ReleasedApiTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "roost.client.Access",
        "roost.client.ClientConfig",
        "roost.client.ConfigFile",
        "roost.client.FileChecksums",
        "roost.client.FileLocation",
        "roost.client.FileRange",
        "roost.client.FileReader",
        "roost.client.FileStatus",
        "roost.client.LaterMd5",
        "roost.client.ListedFile",
        "roost.client.Listing",
        "roost.client.MemoryFile",
        "roost.client.Progress",
        "roost.client.RangeScan",
        "roost.client.ReadMeter",
        "roost.client.RoostClient",
        "roost.client.RoostInputStream",
        "roost.client.RoostOutputStream",
        "roost.client.Snapshots",
        "roost.client.Trash",
        "roost.client.Upload",
        "roost.client.jobs.JobClient",
        "roost.wire.Asker",
        "roost.wire.MetaClient",
        "roost.wire.RoostException"
      })
  void isPublicUnderItsName(String name) throws ClassNotFoundException {
    assertThat(Modifier.isPublic(Class.forName(name).getModifiers())).isTrue();
  }
}
