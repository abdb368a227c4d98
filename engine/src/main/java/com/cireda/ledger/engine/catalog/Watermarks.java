package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.ListenerSession;
import com.cireda.ledger.model.ListenerSessionOrBuilder;
import com.cireda.ledger.model.SessionReport;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.model.SourceProgress;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Derives a source's watermark from the stated one, its quarantine items and its listener sessions.
 * Entries write the results, so a change needs a new engine version.
 */
final class Watermarks {
  private static final long CONFIRMATION_TIMEOUT_MICROS = TimeUnit.MINUTES.toMicros(5);

  private static final String IMPORT_SESSION_PREFIX = "import-";

  private Watermarks() {}

  /**
   * Applies the stated watermark and the session report of {@code progress} to {@code source}.
   * Returns {@code progress} with the items of sessions that have timed out or recovered.
   */
  static SourceProgress applyStatements(
      SourceProgress progress, Source.Builder source, int engineVersion, long systemTime) {
    if (progress.hasWatermark()
        && (!source.hasStatedWatermark()
            || progress.getWatermark() > source.getStatedWatermark())) {
      source.setStatedWatermark(progress.getWatermark());
    }
    if (source.getListenerSessionsCount() == 0 && !progress.hasSessionReport()) {
      return progress;
    }
    SourceProgress.Builder extended = progress.toBuilder();
    var sessions = new TreeMap<String, ListenerSession.Builder>();
    Set<String> resolvedIds = Set.copyOf(progress.getResolvedIdsList());
    for (ListenerSession session : source.getListenerSessionsList()) {
      if (!resolvedIds.contains(session.getQuarantineId())) {
        sessions.put(session.getSessionId(), session.toBuilder());
      }
    }
    if (progress.hasSessionReport()) {
      applyReport(progress.getSessionReport(), sessions, extended);
    }
    source.clearListenerSessions();
    for (ListenerSession.Builder session : sessions.values()) {
      if (source.hasStatedWatermark() && getLimit(session) < source.getStatedWatermark()) {
        checkTimeout(session, engineVersion, systemTime, extended);
      }
      source.addListenerSessions(session);
    }
    return extended.build();
  }

  /** Raises the watermark as far as the open items and the sessions of {@code source} allow. */
  static void raiseWatermark(Source.Builder source) {
    if (!source.hasStatedWatermark()
        || source.getQuarantinedCount() != source.getAttributedCount()) {
      return;
    }
    long limit =
        source.getListenerSessionsList().stream()
            .mapToLong(Watermarks::getLimit)
            .reduce(source.getStatedWatermark(), Math::min);
    if (limit > (source.hasWatermark() ? source.getWatermark() : Long.MIN_VALUE)) {
      source.setWatermark(limit);
    }
  }

  private static void applyReport(
      SessionReport report,
      Map<String, ListenerSession.Builder> sessions,
      SourceProgress.Builder progress) {
    ListenerSession.Builder session =
        sessions.computeIfAbsent(
            report.getSessionId(), id -> ListenerSession.newBuilder().setSessionId(id));
    if (report.getEnded()) {
      sessions.remove(report.getSessionId());
    } else if (report.hasDrainedThrough() && report.getDrainedThrough() > getLimit(session)) {
      session.setDrainedThrough(report.getDrainedThrough()).clearBehindSince();
    } else {
      return;
    }
    if (!session.getQuarantineId().isEmpty()) {
      progress
          .addResolvedIds(session.getQuarantineId())
          .setResolution("the session has confirmed a watermark or ended");
      session.clearQuarantineId();
    }
  }

  private static void checkTimeout(
      ListenerSession.Builder session,
      int engineVersion,
      long systemTime,
      SourceProgress.Builder progress) {
    if (session.getBehindSince() == 0) {
      session.setBehindSince(systemTime);
    } else if (session.getQuarantineId().isEmpty()
        && systemTime - session.getBehindSince() > CONFIRMATION_TIMEOUT_MICROS) {
      boolean isImport =
          EngineFeature.IMPORT_SESSIONS.isEnabledIn(engineVersion)
              && session.getSessionId().startsWith(IMPORT_SESSION_PREFIX);
      String kind = isImport ? "import" : "mllp";
      session.setQuarantineId(
          kind + "-" + Keys.computeDigest(session.getSessionId() + '/' + systemTime));
      progress
          .addQuarantinedBuilder()
          .setQuarantineId(session.getQuarantineId())
          .setFile(kind)
          .setLine(1)
          .setCause(
              isImport
                  ? "an import has kept a later watermark waiting for 5 minutes; unless it is still running, repeat it, or import what it lacks and resolve this item"
                  : "the MLLP listener with session "
                      + session.getSessionId()
                      + " has not confirmed for 5 minutes that it saved what it received; if it has stopped, start it with the same state directory; if that is lost, have the source resend what it sent since its watermark, then resolve this item");
    }
  }

  private static long getLimit(ListenerSessionOrBuilder session) {
    return session.hasDrainedThrough() ? session.getDrainedThrough() : Long.MIN_VALUE;
  }
}
