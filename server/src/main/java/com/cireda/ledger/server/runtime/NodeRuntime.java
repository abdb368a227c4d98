package com.cireda.ledger.server.runtime;

import com.cireda.ledger.model.Credential;
import com.cireda.ledger.server.backup.Backups;
import com.cireda.ledger.server.cluster.BackgroundBudget;
import com.cireda.ledger.server.cluster.Membership;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Principal;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the gateway needs from its node. Every method is thread-safe. */
public interface NodeRuntime {
  /** Returns the port that the services use. */
  Cluster getCluster();

  /** Returns real time for tokens and signatures, which one node's wrong clock does not affect. */
  InstantSource getClock();

  Membership getMembership();

  Backups getBackups();

  /**
   * Returns the writes that a restore would lose; nothing without an archive, or while not ready.
   */
  Optional<Duration> measureArchiveLag();

  /**
   * Returns the latest system time that a backup or the archive could restore after the loss of the
   * nodes' disks, or 0.
   */
  long getOutsideCopyTime();

  List<String> listArchiveWarnings();

  /** Returns the status. It reads storage, so call it off the event loop. */
  NodeStatus getStatus();

  /** Whether the node is a member, has caught up and still receives the log. Does not block. */
  boolean isReady();

  /** The parts of a node that become ready separately. */
  enum Role {
    /** Its log may vote, or it is no voter. */
    VOTER,
    /** It saves actions. While its replicas replay, it does so only if no other node is ready. */
    GATEWAY,
    /** Its catalog and all of its partitions serve. */
    REPLICA
  }

  boolean isReadyAs(Role role);

  /** Returns what any client may be told while this node is not ready. Does not block. */
  String getRefusalDetail();

  /** Whether the node is ready, or would be if the log were not full. Does not block. */
  boolean acceptsOperations();

  /** Whether the catalog follows the log and the node's secret is in force. Does not block. */
  boolean canCheckTokens();

  /** Lets another node check a user's token against every acknowledged revocation. Blocks. */
  Credential authenticateAtPeer(Principal user);

  /** Whether its link, disk or replicas are far slower than the others'. Does not block. */
  boolean isDegraded();

  /**
   * Whether the log, or most voters' replies, reach this node much later than they reach the
   * others.
   */
  boolean hasSlowLink();

  /** Rises after a replica on any node has stopped over its digest. Does not block. */
  long getDivergenceCount();

  /** Rises whenever content that was cached from a replica may be wrong. Does not block. */
  long getCacheGeneration();

  long countUnreachableNodes();

  /** Counts the partitions that have no serving replica on any reachable node. */
  long countUnservedPartitions();

  /** Whether the disk of the stores or of the log is below its reserve, or has refused a copy. */
  boolean lacksDiskSpace();

  /**
   * Takes a step toward the end of a sole voter's history. Returns false until the last is done.
   */
  boolean prepareGrowth();

  /** Counts the stores whose content was not compared with a peer's since they were opened. */
  long countUnscrubbedStores();

  /** Counts the nodes whose rows have lately reached this gateway much later than the others'. */
  long countSlowResponders();

  /** Counts the clinicians whose members wait for this node to build their cached state. */
  long countUnpreparedClinicians();

  /** Returns the current load. Does not block. */
  BackgroundBudget getBackgroundBudget();

  /** Sets the source of the wait that this node reports to its peers. It must not block. */
  void publishSyncWait(Supplier<Duration> source);

  /** Returns the median that the other ready nodes report, or null without any. Does not block. */
  @Nullable Duration findPeerSyncWait();

  /** Flushes and fully compacts this node's replicas. Blocks until that is done. */
  void compactStores();
}
