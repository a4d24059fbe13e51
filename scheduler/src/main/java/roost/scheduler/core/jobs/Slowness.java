package roost.scheduler.core.jobs;

import roost.scheduler.core.workers.Worker;

/**
 * Evidence that one worker holds a job up, for {@link Verdicts} to weigh.
 *
 * @param pace its speed as a fraction of the usual one
 * @param usualSeconds what a usual worker would need for its share of the job
 * @param secondsToWait for how long it will hold the job up
 * @param secondsAsSource for how long it would if the job only read its map output
 */
record Slowness(
    Worker worker, double pace, double usualSeconds, double secondsToWait, double secondsAsSource) {

  /** Of a worker that is this slow at all that it does, among so many others. */
  static Slowness throughout(
      Worker worker, double pace, double atHome, double forMaps, int others) {
    double usual = Math.max(atHome, forMaps);
    // Each source has an equal share of what moves, and several homes take that in at once.
    return new Slowness(worker, pace, usual, usual / pace, atHome / Math.max(1, others) / pace);
  }

  /** It holds nothing up if its share takes so long for another reason. */
  Slowness unlessWithin(double seconds) {
    return secondsToWait > seconds ? this : new Slowness(worker, pace, usualSeconds, 0, 0);
  }

  Slowness forAtLeast(double seconds) {
    return new Slowness(
        worker, pace, usualSeconds, Math.max(secondsToWait, seconds), secondsAsSource);
  }
}
