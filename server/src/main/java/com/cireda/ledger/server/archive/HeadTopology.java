package com.cireda.ledger.server.archive;

import com.cireda.ledger.log.Receipt;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.server.archive.wire.ArchiveHead;
import com.cireda.ledger.server.topology.Topology;
import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Gives a head the topology of an entry that the archive lacks, because the archive began later or
 * has a gap. For one thread.
 */
final class HeadTopology {
  /** A committed topology, and a barrier that follows its entry. */
  private record Offer(Topology topology, CompletableFuture<Receipt> barrier) {}

  private final ReplicatedLog log;
  private @Nullable Offer offer;

  HeadTopology(ReplicatedLog log) {
    this.log = log;
  }

  /** Does not wait for the log, so that the archive continues without a leader. */
  void offerTopology(ArchiveHead head, Topology committed) {
    boolean isOffered =
        offer != null
            && offer.topology().version() >= committed.version()
            && !offer.barrier().isCompletedExceptionally();
    if (!isOffered && committed.version() > decodeTopology(head).version()) {
      offer = new Offer(committed, log.submitBarrier());
    }
  }

  /**
   * Returns {@code head} with the offered topology, unless that may follow {@code lastIndex}: a
   * head that is ahead of its entries would make {@link ArchivedTopology} refuse current disks.
   */
  ArchiveHead addTopology(ArchiveHead head, long lastIndex) {
    return offer != null
            && offer.barrier().state() == Future.State.SUCCESS
            && offer.barrier().resultNow().index() <= lastIndex
            && offer.topology().version() > decodeTopology(head).version()
        ? head.toBuilder().setTopology(ByteString.copyFrom(offer.topology().encode())).build()
        : head;
  }

  static Topology decodeTopology(ArchiveHead head) {
    return head.getTopology().isEmpty()
        ? Topology.NONE
        : Topology.decode(head.getTopology().toByteArray());
  }
}
