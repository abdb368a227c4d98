package com.cireda.ledger.log.cluster;

import com.cireda.ledger.io.file.ChecksummedFile;
import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.log.LogConfig;
import com.cireda.ledger.log.format.Protos;
import com.cireda.ledger.log.format.proto.RecordedVoters;
import com.cireda.ledger.log.format.proto.VoterSet;
import java.io.IOException;
import java.nio.file.Files;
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
  private boolean isWriteFailing;

  public VoterRecord(LogConfig config) {
    file = config.layout().voterRecordFile();
    clusterId = config.historyId().qualifyClusterId(config.clusterId());
    recorded = file == null ? VoterSet.getDefaultInstance() : readVoters(file, clusterId);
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

  synchronized void addVoters(VoterSet saved) {
    replaceVoters(mergeVoters(recorded, saved));
  }

  /** A failure is logged, and the next call retries. The log does not depend on this file. */
  synchronized void replaceVoters(VoterSet saved) {
    if (file == null || (saved.equals(recorded) && !isWriteFailing)) {
      return;
    }
    recorded = saved;
    try {
      ChecksummedFile.writeFile(
          file,
          RecordedVoters.newBuilder()
              .setClusterId(clusterId)
              .setVoters(saved)
              .build()
              .toByteArray());
      isWriteFailing = false;
    } catch (IOException e) {
      if (!isWriteFailing) {
        LOG.warn(
            "Set voterRecordFile to a writable path; writing {} failed: {}", file, e.toString());
      }
      isWriteFailing = true;
    }
  }

  private static VoterSet readVoters(Path file, String clusterId) {
    try {
      ChecksummedFile stored = ChecksummedFile.readFile(file);
      if (stored.isVerified()) {
        RecordedVoters content = RecordedVoters.parseFrom(stored.getContent());
        if (content.getClusterId().equals(clusterId)) {
          return content.getVoters();
        }
      } else if (Files.exists(file)) {
        LOG.warn("{} has no valid checksum and will be written again", file);
      }
    } catch (IOException e) {
      LOG.warn("{} is unreadable and will be written again: {}", file, e.toString());
    }
    return VoterSet.getDefaultInstance();
  }

  private static boolean hasLaterMembers(VoterSet first, VoterSet second) {
    return Protos.POSITION_ORDER.compare(first.getSeenAt(), second.getSeenAt()) > 0;
  }

  private static boolean hasLaterAnnouncement(VoterSet first, VoterSet second) {
    return Protos.ANNOUNCEMENT_ORDER.compare(first.getAnnouncement(), second.getAnnouncement()) > 0;
  }
}
