package com.cireda.ledger.server.gateway.admission;

import com.cireda.ledger.server.gateway.problem.ProblemException;

/** One admitted request. Its state is guarded by the {@link Admission}'s lock. */
public final class Ticket {
  /** The request behind a ticket. It is called under that lock, so it must only schedule work. */
  public interface Task {
    /** Executes the request, and then calls {@link Admission#finishTicket}. */
    void start();

    /** Ends a request whose ticket was revoked, which never happens while it executes. */
    void abort(ProblemException problem);
  }

  enum Phase {
    UPLOADING,
    QUEUED,
    RUNNING,
    DOWNLOADING,
    RELEASED
  }

  final Priority priority;
  final Object client;
  final Task task;
  private final WorkingMemory.Reservation reservation;
  Phase phase = Phase.UPLOADING;

  /** When the headers arrived, and later when the ticket was queued. */
  long arrivalNanos;

  /** When a byte of its body or reply last moved. */
  long progressNanos;

  /** The size of the body by its headers, or 0. */
  final long declaredBytes;

  long chargedBytes;

  /** Whether it is a slow upload or a large download. */
  boolean isSlow;

  Ticket(
      Priority priority,
      Object client,
      long declaredBytes,
      Task task,
      WorkingMemory.Reservation reservation,
      long nowNanos) {
    this.reservation = reservation;
    this.priority = priority;
    this.client = client;
    this.declaredBytes = declaredBytes;
    this.task = task;
    arrivalNanos = nowNanos;
    progressNanos = nowNanos;
  }

  public WorkingMemory.Reservation getReservation() {
    return reservation;
  }
}
