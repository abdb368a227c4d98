package com.cireda.ledger.server.gateway;

import com.cireda.ledger.io.file.DurableFiles;
import com.cireda.ledger.model.AuditRecord;
import com.cireda.ledger.server.runtime.NodeRuntime;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.WriteAudit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Audits the operations that act on this node alone. Such an operation may be what restores the
 * log, so its record waits in a file until the node is ready, also across a restart.
 */
final class PendingAudit implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PendingAudit.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final String SUFFIX = ".record";

  private final NodeRuntime runtime;
  private final Path directory;
  private final Thread thread =
      Thread.ofVirtual().name("pending-audit").unstarted(this::runRetries);

  PendingAudit(NodeRuntime runtime, Path dataDirectory) {
    this.runtime = runtime;
    directory = dataDirectory.resolve("pending-audit");
  }

  void startRetries() {
    thread.start();
  }

  /** A record that has to wait gets the time of this call in its detail. */
  void addRecord(AuditRecord record) {
    String requestId = "audit-" + UUID.randomUUID();
    String detail = record.getDetail() + " called at " + runtime.getClock().instant();
    if (tryCommit(record, requestId)) {
      return;
    }
    try {
      DurableFiles.writeAtomically(
          Files.createDirectories(directory).resolve(requestId + SUFFIX),
          record.toBuilder().setDetail(detail.strip()).build().toByteArray());
    } catch (IOException e) {
      LOG.warn("The audit trail may lack that call of {}: {}", record.getOperation(), e.toString());
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private boolean tryCommit(AuditRecord record, String requestId) {
    try {
      if (runtime.isReady()) {
        WriteAudit.commitRecord(runtime.getCluster(), record, requestId);
        return true;
      }
    } catch (LedgerException e) {
      LOG.debug("The audit record of {} waits: {}", record.getOperation(), e.getMessage());
    }
    return false;
  }

  private void runRetries() {
    try {
      for (; ; Thread.sleep(RETRY_DELAY)) {
        try {
          for (Path file : DurableFiles.listFiles(directory)) {
            commitFile(file);
          }
        } catch (IOException | RuntimeException e) {
          LOG.warn("The audit records in {} will be tried again: {}", directory, e.toString());
        }
      }
    } catch (InterruptedException _) {
      // The node is closing.
    }
  }

  private void commitFile(Path file) throws IOException {
    String name = String.valueOf(file.getFileName());
    if (name.endsWith(SUFFIX)
        && tryCommit(AuditRecord.parseFrom(Files.readAllBytes(file)), name.replace(SUFFIX, ""))) {
      Files.delete(file);
    }
  }
}
