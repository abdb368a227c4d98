package com.cireda.ledger.log.cluster;

import com.cireda.ledger.io.file.ChecksummedFile;
import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.log.LogConfig;
import com.cireda.ledger.log.format.Protos;
import com.cireda.ledger.log.format.proto.Announcement;
import com.cireda.ledger.log.format.proto.VoterSet;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The newest set of voters that this node has received, persisted across restarts. */
public final class KnownVoters {
  private static final Logger LOG = LoggerFactory.getLogger(KnownVoters.class);

  private final Path file;
  private final VoterRecord record;
  private final Object fileLock = new Object();
  private volatile VoterSet voters;
  private volatile VoterSet committedVoters;
  private volatile VoterSet savedVoters;

  public KnownVoters(Path file, LogConfig config) throws IOException {
    this.file = file;
    record = new VoterRecord(config);
    voters =
        VoterSet.newBuilder().addAllCurrent(Protos.toAddresses(config.initialVoters())).build();
    savedVoters = voters;
    committedVoters = voters;
    ChecksummedFile stored = ChecksummedFile.readFile(file);
    if (stored.isVerified()) {
      offerVoterSet(VoterSet.parseFrom(stored.getContent()));
      savedVoters = voters;
    } else if (stored.getState() != ChecksummedFile.State.MISSING) {
      offerVoterSet(parseUnverified(stored));
    }
  }

  /**
   * A wrong position would spread to all nodes and outrank every real set, so it gets the lowest.
   */
  private VoterSet parseUnverified(ChecksummedFile stored) {
    LOG.info("{} has no valid checksum; the voters' logs will replace it", file);
    try {
      return VoterSet.parseFrom(stored.getContent()).toBuilder()
          .setSeenAt(Protos.toPosition(1, 0))
          .clearAnnouncement()
          .build();
    } catch (InvalidProtocolBufferException _) {
      return VoterSet.getDefaultInstance();
    }
  }

  public VoterSet getVoterSet() {
    return voters;
  }

  /** Returns the voters after the last change that is known to be complete. */
  public List<Peer> listCommittedVoters() {
    return Protos.toPeers(committedVoters.getCurrentList());
  }

  /** Returns the nodes that this node has recorded as later voters than the known ones. */
  public List<Peer> listForgottenVoters() {
    return record.listForgottenVoters(voters);
  }

  /** Whether the record shows that this history has had a leader. */
  public boolean hasRecordedTerm() {
    return record.hasTerm();
  }

  /** Discards a later record. A recovered voter calls this, since a vouch may have ended it. */
  public void resetRecord() {
    synchronized (fileLock) {
      record.replaceVoters(savedVoters);
    }
  }

  /** Returns none while the record lacks it, so this node does not count for an addition. */
  public Announcement getSavedAnnouncement() {
    // The record is written first, so this order of reads cannot miss its failure.
    Announcement saved = savedVoters.getAnnouncement();
    return record.getWriteFailure() == null ? saved : Announcement.getDefaultInstance();
  }

  public @Nullable String getRecordFailure() {
    return record.getWriteFailure();
  }

  /** Keeps the newer of the two sets, with the newer of their announcements. */
  public synchronized void offerVoterSet(VoterSet candidate) {
    VoterSet newest = voters;
    if (candidate.getCurrentCount() > 0
        && candidate.getSeenAt().getTerm() > 0
        && !isGrownFrom(voters, candidate)
        && (isGrownFrom(candidate, voters)
            || Protos.POSITION_ORDER.compare(candidate.getSeenAt(), voters.getSeenAt()) > 0)) {
      newest = candidate;
      if (!candidate.getUncommitted() && candidate.getPreviousCount() == 0) {
        committedVoters = candidate;
      }
    }
    Announcement announcement =
        Collections.max(
            List.of(voters.getAnnouncement(), candidate.getAnnouncement()),
            Protos.ANNOUNCEMENT_ORDER);
    voters = newest.toBuilder().setAnnouncement(announcement).build();
  }

  /**
   * Release 0.1.0 added voters to a sole voter in place. Three voters never return to one, whatever
   * terms an old disk of that voter has reached by electing itself.
   */
  private static boolean isGrownFrom(VoterSet grown, VoterSet sole) {
    return sole.getCurrentCount() == 1
        && grown.getCurrentCount() >= LogConfig.MIN_REPLICATED_VOTER_COUNT
        && (grown.getPreviousCount() == 0
            || grown.getPreviousCount() >= LogConfig.MIN_REPLICATED_VOTER_COUNT);
  }

  /** Writes the set if more than its index has changed. */
  public void saveVoterSet() throws IOException {
    synchronized (fileLock) {
      VoterSet latest = voters;
      if (latest.getSeenAt().getTerm() != savedVoters.getSeenAt().getTerm()
          || latest.getUncommitted() != savedVoters.getUncommitted()
          || latest.getPreviousCount() != savedVoters.getPreviousCount()
          || !latest.getAnnouncement().equals(savedVoters.getAnnouncement())
          || !Protos.listMembers(latest).equals(Protos.listMembers(savedVoters))) {
        ChecksummedFile.writeFile(file, latest.toByteArray());
        record.addVoters(latest);
        savedVoters = latest;
      } else {
        record.retryFailedWrite();
      }
    }
  }
}
