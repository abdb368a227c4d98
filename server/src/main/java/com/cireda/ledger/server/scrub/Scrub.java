package com.cireda.ledger.server.scrub;

import com.cireda.ledger.server.config.NodeAddress;
import com.cireda.ledger.server.transport.wire.ScrubReply;
import com.cireda.ledger.server.transport.wire.ScrubReply.State;
import com.cireda.ledger.server.transport.wire.ScrubRequest;
import com.cireda.ledger.store.ContentScan;
import com.cireda.ledger.store.StoreException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** This node's part in one comparison: its own hash, and the replies of the peers. */
final class Scrub implements AutoCloseable {
  static final ScrubReply DECLINED = ScrubReply.getDefaultInstance();
  static final ScrubReply RUNNING = ScrubReply.newBuilder().setState(State.RUNNING).build();

  private static final int CHUNK_BYTES = 256 << 10;

  final ScrubRequest request;
  final ScrubTarget target;
  final boolean isInitiator;
  private final ContentScan scan;
  private final Map<NodeAddress, CompletableFuture<ScrubReply>> peerReplies = new HashMap<>();
  private ScrubReply ownReply = RUNNING;

  Scrub(ScrubRequest request, ScrubTarget target, ContentScan scan, boolean isInitiator) {
    this.isInitiator = isInitiator;
    this.request = request;
    this.target = target;
    this.scan = scan;
  }

  /** The first request invites a peer, and the later ones ask for its hash. */
  void pollPeers(Scrubber.Transport transport) {
    for (NodeAddress peer : target.peers()) {
      CompletableFuture<ScrubReply> last = peerReplies.get(peer);
      if (last == null || (last.isDone() && last.resultNow().equals(RUNNING))) {
        peerReplies.put(peer, transport.sendRequest(peer, request).exceptionally(_ -> DECLINED));
      }
    }
  }

  /** Returns whether the content is fixed and not yet hashed. */
  boolean prepareHashing(long appliedTime) {
    return ownReply.equals(RUNNING) && scan.tryCapture(appliedTime);
  }

  ScrubReply getOwnReply() {
    return ownReply;
  }

  /** Continues hashing until {@code deadlineNanos}, after {@link #prepareHashing} returned true. */
  void hashContent(long deadlineNanos) {
    try {
      while (ownReply.equals(RUNNING) && System.nanoTime() - deadlineNanos < 0) {
        ContentScan.Result result = scan.hashRows(CHUNK_BYTES);
        if (result != null) {
          scan.close();
          ownReply =
              ScrubReply.newBuilder()
                  .setState(State.HASHED)
                  .setCommitIndex(result.commitIndex())
                  .setHash(result.hash())
                  .setNextStart(result.nextStart())
                  .build();
        }
      }
    } catch (StoreException _) {
      // The store is closed, or has recorded the failure for which its replica is replaced.
      ownReply = DECLINED;
    }
  }

  /** Whether no outstanding reply can change {@link #decideFinding}. */
  boolean isFinished() {
    List<ScrubReply> replies = listPeerReplies();
    return replies.stream().allMatch(DECLINED::equals)
        || (!ownReply.equals(RUNNING)
            && (!replies.contains(RUNNING)
                || isMajority(1 + Collections.frequency(replies, ownReply))));
  }

  /** Returns null if there was nothing to compare with. */
  @Nullable Finding decideFinding() {
    List<ScrubReply> hashes =
        listPeerReplies().stream()
            .filter(reply -> reply.getState() == State.HASHED)
            .filter(reply -> reply.getCommitIndex() == ownReply.getCommitIndex())
            .toList();
    if (hashes.isEmpty()) {
      return null;
    }
    int opposingCount =
        hashes.stream()
            .filter(reply -> !reply.equals(ownReply))
            .mapToInt(reply -> Collections.frequency(hashes, reply))
            .max()
            .orElse(0);
    if (isMajority(opposingCount)) {
      return Finding.OUTVOTED;
    }
    int agreeingCount = 1 + Collections.frequency(hashes, ownReply);
    return agreeingCount > opposingCount ? Finding.NO_DIFFERENCE : Finding.UNDECIDED;
  }

  private boolean isMajority(int replicaCount) {
    return 2 * replicaCount > 1 + target.peers().size();
  }

  private List<ScrubReply> listPeerReplies() {
    return peerReplies.values().stream().map(reply -> reply.getNow(RUNNING)).toList();
  }

  @Override
  public void close() {
    scan.close();
  }
}
