package roost.runner.task;

/** The moment after which an emitter's pairs could no longer reach their reducer. */
final class Finish {
  private final String owner;
  private volatile boolean passed;

  Finish(String owner) {
    this.owner = owner;
  }

  void mark() {
    passed = true;
  }

  void refuseAfter() {
    if (passed) {
      throw new IllegalStateException(
          "The %s used its emitter after it had finished. Emit the last pairs in finish(), not in close()."
              .formatted(owner));
    }
  }
}
