package com.cireda.ledger.server.replica;

import org.jspecify.annotations.Nullable;

/**
 * The state of an open replica. The phase only advances, from {@code REPLAYING} through {@code
 * FOLLOWING} to {@code STOPPED}; {@link ReplicaSupervisor} replaces a stopped replica.
 *
 * @param failure why it stopped; null if it was closed or has not stopped
 */
record ReplicaState(Phase phase, VerificationState verification, @Nullable Throwable failure) {
  static final ReplicaState OPENED =
      new ReplicaState(Phase.REPLAYING, VerificationState.UNCONFIRMED, null);

  enum Phase {
    /** Reads older entries from a tail of its own. */
    REPLAYING,
    /** Receives the head of the log from the apply loop. */
    FOLLOWING,
    STOPPED
  }

  ReplicaState toFollowing() {
    return phase == Phase.REPLAYING ? new ReplicaState(Phase.FOLLOWING, verification, null) : this;
  }

  ReplicaState toStopped(@Nullable Throwable cause) {
    return phase == Phase.STOPPED ? this : new ReplicaState(Phase.STOPPED, verification, cause);
  }

  ReplicaState withVerification(VerificationState next) {
    return new ReplicaState(phase, next, failure);
  }

  boolean isServing() {
    return phase == Phase.FOLLOWING && verification == VerificationState.CONFIRMED;
  }

  /** Whether it may answer a read of an index that it has reached. */
  boolean isReadable() {
    return switch (verification) {
      case CONFIRMED -> phase != Phase.STOPPED;
      case REPLAY_ONLY -> phase == Phase.REPLAYING;
      case UNCONFIRMED, DISPUTED -> false;
    };
  }
}
