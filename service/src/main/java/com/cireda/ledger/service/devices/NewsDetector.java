package com.cireda.ledger.service.devices;

import com.cireda.ledger.engine.catalog.Schedule;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.RowScanner;
import com.cireda.ledger.engine.storage.ScanLimit;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.writes.ListIndex;
import com.cireda.ledger.model.Credential;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the connected devices that should sync now: for a critical alert, a recall or a changed
 * visit. For one thread.
 */
public final class NewsDetector {
  /** A device whose download is older is due for its periodic sync. */
  private static final long WINDOW_MICROS = TimeUnit.MINUTES.toMicros(15);

  private static final int MAX_MEMBER_COUNT = 100_000;

  /** A later call reports the news of a slower partition. */
  private static final long SCAN_WAIT_MILLIS = 250;

  /** A device that has everything up to {@code afterTime}. */
  public static final class Watch {
    private final Principal device;
    private final long afterTime;
    private long checkedTime;
    private long checkedNewsCount;
    private @Nullable List<String> memberIds;

    public Watch(Principal device, long afterTime) {
      this.device = device;
      this.afterTime = afterTime;
      checkedTime = afterTime;
    }
  }

  private final Transactions transactions;
  private final SequencedMap<String, Long> newsTimesByMember = new LinkedHashMap<>();
  private final Map<Integer, Long> scannedTimesByPartition = new ConcurrentHashMap<>();
  private final Map<Integer, CompletableFuture<Void>> scansByPartition = new HashMap<>();
  private final AtomicLong newsCount = new AtomicLong();
  private long scannedTime;

  public NewsDetector(Cluster cluster) {
    transactions = new Transactions(cluster, null);
  }

  /**
   * Reads what the partitions have indexed since the last call, and returns a test of whether a
   * watch has news.
   */
  public Predicate<Watch> readNews() {
    Snapshot snapshot = transactions.getLocalSnapshot();
    if (snapshot.asOf() > scannedTime) {
      scanIndex(snapshot);
      scannedTime = snapshot.asOf();
    }
    // A slow scan adds its news after the call that started it, perhaps without a later entry.
    long count = newsCount.get();
    return watch ->
        watch.afterTime < snapshot.asOf()
            && (watch.checkedTime < snapshot.asOf() || watch.checkedNewsCount < count)
            && hasNews(watch, snapshot, count);
  }

  /** Each partition has a task of its own, so that a silent one delays no other's news. */
  private void scanIndex(Snapshot snapshot) {
    var started = new ArrayList<CompletableFuture<Void>>();
    for (int index = 0; index < snapshot.catalog().getPartitionCount(); index++) {
      int partition = index;
      CompletableFuture<Void> earlier = scansByPartition.get(partition);
      if ((earlier == null || earlier.isDone()) && !snapshot.cluster().isHalted(partition)) {
        started.add(
            CompletableFuture.runAsync(
                () -> scanPartition(snapshot, partition), snapshot.cluster()::startBlockingTask));
        scansByPartition.put(partition, started.getLast());
      }
    }
    CompletableFuture.allOf(started.toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, SCAN_WAIT_MILLIS, TimeUnit.MILLISECONDS)
        .join();
  }

  private void scanPartition(Snapshot snapshot, int partition) {
    long afterTime =
        Math.max(
            scannedTimesByPartition.getOrDefault(partition, 0L), snapshot.asOf() - WINDOW_MICROS);
    byte[] from = ListIndex.encodeNewsKey(afterTime + 1);
    byte[] to = ListIndex.encodeNewsKey(snapshot.asOf() + 1);
    var scan = new Read.Scan(partition, Table.LIST_INDEXES, from, to, ScanLimit.BATCH, false);
    try {
      for (Row row : RowScanner.scanRows(scan, snapshot::readRows)) {
        String memberId = Keys.decodeId(Arrays.copyOfRange(row.key(), to.length, row.key().length));
        if (mayBeInCaseload(memberId, snapshot)) {
          addNews(
              memberId,
              Keys.decodeNumber(Arrays.copyOfRange(row.key(), to.length - Long.BYTES, to.length)));
        }
      }
      scannedTimesByPartition.put(partition, snapshot.asOf());
    } catch (LedgerException _) {
      // The next scan of this partition starts at the same time.
    }
  }

  /** A visit keeps its member id, so a merge's survivor needs no visit of its own. */
  private static boolean mayBeInCaseload(String memberId, Snapshot snapshot) {
    if (snapshot.catalog().getSchedule().mayHaveVisit(memberId, snapshot.asOf())) {
      return true;
    }
    Member member = snapshot.catalog().getDirectory().readMember(memberId, snapshot.asOf());
    // A split can empty merged_from while a watch still lists the member.
    return member != null && member.getIdentityVersion() > 1;
  }

  private synchronized void addNews(String memberId, long systemTime) {
    newsTimesByMember.putLast(memberId, systemTime);
    if (newsTimesByMember.size() > MAX_MEMBER_COUNT) {
      newsTimesByMember.pollFirstEntry();
    }
    newsCount.incrementAndGet();
  }

  private synchronized long getNewsTime(String memberId) {
    return newsTimesByMember.getOrDefault(memberId, 0L);
  }

  private boolean hasNews(Watch watch, Snapshot snapshot, long count) {
    Credential credential = watch.device.findValidCredential(snapshot);
    if (credential == null || snapshot.isLost(watch.afterTime)) {
      return true;
    }
    Schedule schedule = snapshot.catalog().getSchedule();
    String clinicianId = credential.getClinicianId();
    if (schedule.mayHaveChangedSince(clinicianId, watch.checkedTime)
        && !schedule
            .listCaseload(clinicianId, watch.afterTime)
            .equals(schedule.listCaseload(clinicianId, snapshot.asOf()))) {
      return true;
    }
    if (count > watch.checkedNewsCount) {
      if (watch.memberIds == null) {
        watch.memberIds = List.copyOf(schedule.listCaseload(clinicianId, snapshot.asOf()).keySet());
      }
      for (String memberId : watch.memberIds) {
        if (getNewsTime(memberId) > watch.afterTime) {
          return true;
        }
      }
    }
    watch.checkedTime = snapshot.asOf();
    watch.checkedNewsCount = count;
    return false;
  }
}
