package com.cireda.ledger.feeds.load;

import com.google.common.base.Splitter;
import java.time.Instant;
import java.util.List;
import java.util.Set;

/**
 * Holds a source's watermark from the start of an import until each of its records is saved or in a
 * quarantine item. The cluster keeps the session, so it also outlasts an importer that is killed.
 */
public final class ImportSession {
  private static final String ID_PREFIX = "import-";

  private final SessionClient sessions;
  private final DependencyClient dependencies;
  private final String sessionId;
  private final List<String> fileIds;

  private ImportSession(SourceSession source, String key, List<String> fileIds) {
    sessions = new SessionClient(source);
    dependencies = new DependencyClient(source);
    sessionId = ID_PREFIX + LoadItem.computeDigest(key);
    this.fileIds = fileIds;
  }

  /** An import of the same files, with any options, has the same session. */
  public static ImportSession ofFiles(SourceSession source, ImportPlan plan) {
    List<String> fileIds =
        plan.files().stream()
            .map(file -> ImportPlan.computeFileId(file.path().toFile()))
            .sorted()
            .toList();
    return new ImportSession(source, String.join("", fileIds), fileIds);
  }

  /** The session of an import that states {@code watermark}, but fails before it reads a file. */
  public static ImportSession ofWatermark(SourceSession source, Instant watermark) {
    return new ImportSession(source, watermark.toString(), List.of());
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
    if (!fileIds.isEmpty()) {
      dependencies.saveDependencies(
          List.of(
              new DependencyClient.Dependency(
                  sessionId, sessionId, "stored", String.join(" ", fileIds))));
    }
  }

  /** Also ends the session of each interrupted import whose files are among this one's. */
  public void end() {
    Set<String> readIds = Set.copyOf(fileIds);
    for (String id : sessions.readStatus().drainedThroughBySession().keySet()) {
      if (id.equals(sessionId)
          || (isImport(id)
              && dependencies.listContents(id).stream()
                  .anyMatch(ids -> readIds.containsAll(Splitter.on(' ').splitToList(ids))))) {
        sessions.endSession(id);
        dependencies.saveDependencies(
            List.of(new DependencyClient.Dependency(id, null, null, null)));
      }
    }
  }

  private boolean isOpen() {
    return sessions.readStatus().drainedThroughBySession().containsKey(sessionId);
  }
}
