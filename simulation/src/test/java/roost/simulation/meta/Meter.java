package roost.simulation.meta;

/** Wraps each call into a leader's cores, so that a run can measure them. */
public interface Meter {
  Meter NONE =
      new Meter() {
        @Override
        public <T, E extends Exception> T time(Work work, Call<T, E> call) throws E {
          return call.run();
        }
      };

  /** In a real leader each of these has one thread or one lock, except for the last two. */
  enum Work {
    APPLY,
    CONTROLLER,
    SCHEDULER,
    PLANNING,
    BUILDING_LAUNCHES
  }

  interface Call<T, E extends Exception> {
    T run() throws E;
  }

  <T, E extends Exception> T time(Work work, Call<T, E> call) throws E;
}
