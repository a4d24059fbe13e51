package roost.client.tree;

import java.io.IOException;
import java.util.List;
import roost.client.write.Batch;

/** Drives waves of files through a {@link Spread}, a {@link Loader} and its {@link Committer}. */
record WaveDriver(Spread spread, Loader loader, int lanes) {
  static final int WAVE_FILES = 32 << 10;
  static final int WAVE_PATH_CHARS = 16 << 20;

  interface Waves {
    /** None are left when it is empty. */
    List<LocalFile> next() throws IOException;
  }

  /** Returns once all is committed. Uncommitted bytes are kept until {@code all} is closed. */
  void load(Waves waves, Batch all) throws IOException {
    try (BoundedWork work = new BoundedWork("put-lane", lanes)) {
      for (var wave = waves.next(); !wave.isEmpty(); wave = waves.next()) {
        for (Spread.Load load : spread.plan(wave)) {
          Batch batch = all.part();
          if (load instanceof Spread.Run run) {
            work.start(() -> loader.write(run, batch));
          } else {
            for (BoundedWork.Job piece : loader.jobsFor((Spread.Cut) load, batch)) {
              work.start(piece);
            }
          }
        }
      }
      work.finish();
    }
    loader.committer().finish();
  }
}
