package com.cireda.ledger.log.raft;

import com.cireda.ledger.log.LogConfig;
import com.cireda.ledger.log.state.Segment;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** The Ratis settings that differ from its defaults. The reasons are in journal/raft-library.md. */
final class RaftSettings {
  /** The bytes of uncommitted entries beyond which a leader refuses submissions. */
  private static final int MAX_PENDING_BYTES = 128 << 20;

  private static final int MAX_PENDING_ENTRIES = 32_768;

  private RaftSettings() {}

  /**
   * The longest that an election timer runs, and that a candidate counts the votes of one round.
   */
  static Duration getMaxElectionTimeout(LogConfig config) {
    return config.electionTimeout().multipliedBy(3).dividedBy(2);
  }

  static RaftProperties createProperties(LogConfig config, Path storageDirectory) {
    RaftProperties properties = new RaftProperties();
    properties.set(RaftConfigKeys.Rpc.TYPE_KEY, RaftRpcType.class.getName());
    RaftServerConfigKeys.setStorageDir(properties, List.of(storageDirectory.toFile()));

    RaftServerConfigKeys.Rpc.setTimeoutMin(properties, toTimeDuration(config.electionTimeout()));
    RaftServerConfigKeys.Rpc.setTimeoutMax(
        properties, toTimeDuration(getMaxElectionTimeout(config)));
    // A leader that lost its majority may hold the only complete log, so it must stand again soon.
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(
        properties, toTimeDuration(config.electionTimeout().multipliedBy(2)));
    // By default a process pause of 60 s closes the server.
    RaftServerConfigKeys.setCloseThreshold(properties, toTimeDuration(Duration.ofDays(3_650)));

    RaftServerConfigKeys.setStagingTimeout(properties, toTimeDuration(Duration.ofSeconds(10)));

    RaftServerConfigKeys.Write.setElementLimit(properties, MAX_PENDING_ENTRIES);
    RaftServerConfigKeys.Write.setByteLimit(properties, SizeInBytes.valueOf(MAX_PENDING_BYTES));
    // Above the limits on pending entries, so that an append never blocks an I/O thread.
    Log.setQueueElementLimit(properties, 4 * MAX_PENDING_ENTRIES);
    Log.setQueueByteLimit(properties, SizeInBytes.valueOf(2L * MAX_PENDING_BYTES));
    // RecentSubmissions detects duplicates; Ratis's cache would only hold memory.
    RaftServerConfigKeys.RetryCache.setExpiryTime(properties, toTimeDuration(Duration.ofMillis(1)));

    Log.setReadLockEnabled(properties, false);
    Log.setAppendEntriesComposeEnabled(properties, false);
    // Without commit-index entries, every index is one submission or one configuration.
    Log.setLogMetadataEnabled(properties, false);
    Log.setForceSyncNum(properties, 1_024);
    Log.setPurgeGap(properties, 1);
    // Every young collection copies the cached entries, so the cache is small.
    Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(8 << 20));
    Log.setSegmentCacheNumMax(properties, 2);
    Log.setPreallocatedSize(properties, SizeInBytes.valueOf(1 << 20));
    // A follower completes its appends on this pool; one thread handles several per wake-up.
    RaftServerConfigKeys.ThreadPool.setServerCached(properties, false);
    RaftServerConfigKeys.ThreadPool.setServerSize(properties, 1);
    Log.setWriteBufferSize(properties, SizeInBytes.valueOf(Segment.MAX_ENTRY_BYTES + 8));
    Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf(Segment.MAX_ENTRY_BYTES));
    Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf(1 << 20));
    return properties;
  }

  private static TimeDuration toTimeDuration(Duration duration) {
    return TimeDuration.valueOf(duration.toMillis(), TimeUnit.MILLISECONDS);
  }
}
