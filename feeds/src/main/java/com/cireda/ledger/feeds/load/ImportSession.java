package com.cireda.ledger.feeds.load;

import java.time.Instant;
import java.util.stream.Collectors;

/**
 * Holds a source's watermark from the start of an import until each of its records is saved or in a
 * quarantine item. The cluster keeps the session, so it also outlasts an importer that is killed.
 */
public final class ImportSession {
  private static final String ID_PREFIX = "import-";

  private final SessionClient sessions;
  private final String sessionId;

  private ImportSession(SourceSession source, String key) {
    sessions = new SessionClient(source);
    sessionId = ID_PREFIX + LoadItem.computeDigest(key);
  }

  /** An import of the same files, with any options, has the same session. */
  public static ImportSession ofFiles(SourceSession source, ImportPlan plan) {
    return new ImportSession(
        source,
        plan.files().stream()
            .map(file -> ImportPlan.computeFileId(file.path().toFile()))
            .sorted()
            .collect(Collectors.joining()));
  }

  /** The session of an import that states {@code watermark}, but fails before it reads a file. */
  public static ImportSession ofWatermark(SourceSession source, Instant watermark) {
    return new ImportSession(source, watermark.toString());
  }

  static boolean isImport(String sessionId) {
    return sessionId.startsWith(ID_PREFIX);
  }

  /** The watermarks that were stated earlier can still take effect. */
  public void start() {
    Instant stated = sessions.readStatus().statedWatermark();
    if (!isOpen()) {
      sessions.saveSession(sessionId, stated.equals(Instant.MIN) ? null : stated);
    }
  }

  public void end() {
    if (isOpen()) {
      sessions.endSession(sessionId);
    }
  }

  private boolean isOpen() {
    return sessions.readStatus().drainedThroughBySession().containsKey(sessionId);
  }
}
