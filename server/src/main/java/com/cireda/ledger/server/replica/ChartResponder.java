package com.cireda.ledger.server.replica;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.engine.actions.SyncSlice;
import com.cireda.ledger.engine.apply.SliceTask;
import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.partition.ChartRows;
import com.cireda.ledger.engine.storage.CacheCounter;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.summary.CachedCharts;
import com.cireda.ledger.engine.summary.EncodedChart;
import com.cireda.ledger.engine.summary.EncodedChartRead;
import com.cireda.ledger.server.metrics.SyncStage;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.store.StoreException;
import com.google.common.util.concurrent.Striped;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Supplies one replica's charts to gateways: with a sync's rows, or to a read. Thread-safe. */
final class ChartResponder {
  private static final Logger LOG = LoggerFactory.getLogger(ChartResponder.class);

  /**
   * Shortly after this, a gateway stops waiting for a slice's rows and reads its charts. Extending
   * them for the push too would double the work exactly under overload.
   */
  private static final Duration MAX_PUSH_DELAY = Duration.ofMillis(80);

  private record HeldRows(
      SliceTask task, SyncSlice slice, List<byte[]> rows, Consumer<List<byte[]>> publisher) {}

  private final CachedCharts charts;
  private final Catalog catalog;
  private final ChartWorkers workers;
  private final Runnable rowFlusher;
  private final Map<Long, HeldRows> heldByIndex = new ConcurrentHashMap<>();

  /** By member, so that retries for one long chart do not occupy every thread. */
  private final Striped<Lock> derivationLocks = Striped.lazyWeakLock(64);

  ChartResponder(CachedCharts charts, Catalog catalog, ChartWorkers workers, Runnable rowFlusher) {
    this.charts = charts;
    this.catalog = catalog;
    this.workers = workers;
    this.rowFlusher = rowFlusher;
  }

  /** Passes {@code rows} and their charts to {@code publisher} after the commit of their slice. */
  void holdRows(
      SliceTask task, SyncSlice slice, List<byte[]> rows, Consumer<List<byte[]>> publisher) {
    heldByIndex.put(task.position().index(), new HeldRows(task, slice, rows, publisher));
  }

  /** Never blocks. */
  void recordCommit(Position position) {
    HeldRows held = heldByIndex.remove(position.index());
    if (held == null) {
      return;
    }
    long startNanos = System.nanoTime();
    Runnable task =
        () -> {
          boolean isLate =
              System.nanoTime() - held.task().receivedNanos() > MAX_PUSH_DELAY.toNanos();
          held.publisher().accept(isLate ? held.rows() : appendCharts(held, position.systemTime()));
          var _ = SyncStage.CHARTS.recordSince(startNanos);
        };
    if (!workers.tryStartExtension(task, rowFlusher)) {
      held.publisher().accept(held.rows());
    }
  }

  /** Every slice up to the time of {@code read} must be committed. */
  List<Row> answerRead(EncodedChartRead read) {
    String memberId = read.memberId();
    Environment environment = catalog.getEnvironments().get(read.asOf());
    try {
      EncodedChart found =
          workers.runExtension(() -> charts.findChart(memberId, environment, read.asOf()));
      CacheCounter.CHARTS.recordLookup(found != null);
      return EncodedChartRead.encodeAnswer(
          found != null ? found : deriveChart(memberId, environment, read.asOf()));
    } catch (LedgerException | StoreException e) {
      throw e;
    } catch (RuntimeException e) {
      if (!catalog.getSuspensions().isSuspended(memberId, read.asOf())) {
        throw e;
      }
      return List.of(); // The defect that suspended the member must not fail the others.
    }
  }

  private EncodedChart deriveChart(String memberId, Environment environment, long asOf) {
    Lock lock = derivationLocks.get(memberId);
    lock.lock();
    try {
      return workers.runDerivation(() -> charts.findOrDeriveChart(memberId, environment, asOf));
    } finally {
      lock.unlock();
    }
  }

  private List<byte[]> appendCharts(HeldRows held, long systemTime) {
    try {
      Environment environment = catalog.getEnvironments().get(systemTime);
      return ChartRows.appendCharts(
          held.slice(),
          systemTime,
          held.rows(),
          memberId -> {
            EncodedChart chart = charts.findChart(memberId, environment, systemTime);
            if (chart != null) {
              CacheCounter.CHARTS.recordLookup(true);
            }
            return chart;
          });
    } catch (RuntimeException e) {
      LOG.debug("The gateway must read the charts of a slice", e);
      return held.rows();
    }
  }
}
