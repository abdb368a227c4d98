package com.cireda.ledger.server.gateway.admission;

import com.cireda.ledger.server.gateway.problem.ProblemException;

/** One admitted request's share of a lane. Its state is guarded by the {@link Admission}'s lock. */
public final class Ticket {
  /** The request behind a ticket. */
  public interface Task {
    /** Executes the request on a worker thread. */
    void run();

    /** Whether the client would rather try another node than wait at a busy one. */
    default boolean prefersFailFast() {
      return false;
    }

    /**
     * Ends a request whose ticket was revoked while uploading, queued or downloading, never while
     * executing. Called under the admission lock, so it must only schedule work.
     */
    void abort(ProblemException problem);
  }

  enum Phase {
    UPLOADING,
    QUEUED,
    RUNNING,
    DOWNLOADING,
    RELEASED
  }

  final LaneState lane;
  final Object client;
  final Task task;
  Phase phase = Phase.UPLOADING;
  long phaseStartNanos;
  long bytes;

  Ticket(LaneState lane, Object client, Task task) {
    this.lane = lane;
    this.client = client;
    this.task = task;
  }
}
