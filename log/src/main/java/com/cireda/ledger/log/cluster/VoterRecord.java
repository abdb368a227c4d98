package com.cireda.ledger.log.cluster;

import com.cireda.ledger.io.file.ChecksummedFile;
import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.log.LogConfig;
import com.cireda.ledger.log.format.Protos;
import com.cireda.ledger.log.format.proto.RecordedVoters;
import com.cireda.ledger.log.format.proto.VoterSet;
import java.io.IOException;
import java.nio.file.AccessMode;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A copy of the known voters outside the data directory. It is written after the original, so it is
 * newer only if that directory was rolled back. It then names the nodes that may have later
 * entries.
 */
public final class VoterRecord {
  private static final Logger LOG = LoggerFactory.getLogger(VoterRecord.class);

  private final @Nullable Path file;
  private final String clusterId;
  private volatile VoterSet recorded;
  private volatile @Nullable String writeFailure;

  /** Throws if the file is unreadable or cannot be replaced. */
  public VoterRecord(LogConfig config) throws IOException {
    file = config.layout().voterRecordFile();
    clusterId = config.historyId().qualifyClusterId(config.clusterId());
    try {
      recorded = file == null ? VoterSet.getDefaultInstance() : openFile(file, clusterId);
    } catch (IOException e) {
      throw new IOException(describeFailure(e), e);
    }
  }

  /** Returns the possible voters that {@code recorded} has from a later time than {@code known}. */
  public static List<Peer> listForgottenVoters(VoterSet recorded, VoterSet known) {
    List<Peer> members =
        hasLaterMembers(recorded, known) ? Protos.listMembers(recorded) : List.of();
    List<Peer> announced =
        hasLaterAnnouncement(recorded, known)
            ? Protos.toPeers(recorded.getAnnouncement().getAddedList())
            : List.of();
    return Stream.concat(members.stream(), announced.stream())
        .filter(peer -> !Protos.isMember(known, peer.nodeId()))
        .distinct()
        .toList();
  }

  public List<Peer> listForgottenVoters(VoterSet known) {
    return listForgottenVoters(recorded, known);
  }

  /** Returns the later members and the later announcement of the two sets. */
  public static VoterSet mergeVoters(VoterSet recorded, VoterSet saved) {
    VoterSet members = hasLaterMembers(recorded, saved) ? recorded : saved;
    VoterSet announced = hasLaterAnnouncement(recorded, saved) ? recorded : saved;
    return members.toBuilder().setAnnouncement(announced.getAnnouncement()).build();
  }

  boolean hasTerm() {
    return recorded.getSeenAt().getTerm() > 0;
  }

  synchronized void addVoters(VoterSet saved) {
    replaceVoters(mergeVoters(recorded, saved));
  }

  /** Returns why the file lacks the latest voters, or null if it has them. */
  @Nullable String getWriteFailure() {
    return writeFailure;
  }

  synchronized void retryFailedWrite() {
    replaceVoters(recorded);
  }

  /** A failure does not stop the log, and is kept for {@link #getWriteFailure}. */
  synchronized void replaceVoters(VoterSet saved) {
    if (file == null || (saved.equals(recorded) && writeFailure == null)) {
      return;
    }
    recorded = saved;
    try {
      writeVoters(file, clusterId, saved);
      writeFailure = null;
    } catch (IOException e) {
      if (writeFailure == null) {
        LOG.error("{}", describeFailure(e));
      }
      writeFailure = describeFailure(e);
    }
  }

  private String describeFailure(IOException cause) {
    return "voterRecordFile %s must be a file that this node can read and replace: %s"
        .formatted(file, cause);
  }

  /** An intact file is not written again, so that a node can start on a full disk. */
  private static VoterSet openFile(Path file, String clusterId) throws IOException {
    ChecksummedFile stored = ChecksummedFile.readFile(file);
    if (!stored.isVerified()) {
      if (stored.getState() != ChecksummedFile.State.MISSING) {
        LOG.warn("{} has no valid checksum and will be written again", file);
      }
      writeVoters(file, clusterId, VoterSet.getDefaultInstance());
      return VoterSet.getDefaultInstance();
    }
    Path directory = file.toAbsolutePath().resolveSibling("");
    directory.getFileSystem().provider().checkAccess(directory, AccessMode.WRITE);
    RecordedVoters content = RecordedVoters.parseFrom(stored.getContent());
    return content.getClusterId().equals(clusterId)
        ? content.getVoters()
        : VoterSet.getDefaultInstance();
  }

  private static void writeVoters(Path file, String clusterId, VoterSet voters) throws IOException {
    ChecksummedFile.writeFile(
        file,
        RecordedVoters.newBuilder()
            .setClusterId(clusterId)
            .setVoters(voters)
            .build()
            .toByteArray());
  }

  private static boolean hasLaterMembers(VoterSet first, VoterSet second) {
    return Protos.POSITION_ORDER.compare(first.getSeenAt(), second.getSeenAt()) > 0;
  }

  private static boolean hasLaterAnnouncement(VoterSet first, VoterSet second) {
    return Protos.ANNOUNCEMENT_ORDER.compare(first.getAnnouncement(), second.getAnnouncement()) > 0;
  }
}
