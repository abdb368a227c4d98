package com.cireda.ledger.cli.feed;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.feeds.load.SourceSession;
import java.io.PrintWriter;
import java.time.ZoneId;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The settings of a source that a command can state. */
final class NewSourceOptions {
  @Option(
      names = "--kind",
      paramLabel = "KIND",
      description = "Required for a new source: lab, pharmacy, clinic, claims, adt or home.")
  private @Nullable String kind;

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description =
          "For a source that has none: the zone of times without an offset, such as America/Chicago.")
  private @Nullable ZoneId timeZone;

  @Option(
      names = "--complete-exports",
      negatable = true,
      description =
          "Declare that the source's Bulk Data exports have no filter that their manifests omit.")
  private @Nullable Boolean completeExports;

  @Option(
      names = "--unterminated-files",
      negatable = true,
      description = "Declare that the source's complete files end without a line break.")
  private @Nullable Boolean unterminatedFiles;

  @Option(
      names = "--acknowledged-mllp",
      negatable = true,
      description =
          "Declare that the source's MLLP senders resend every message until it is acknowledged.")
  private @Nullable Boolean acknowledgedMllp;

  /**
   * Creates the source, or gives it the declarations and the time zone that it lacks. A new source
   * affects only its own patients until it delivers, because the command may fail.
   */
  void configureSource(AdminClient admin, String sourceId, PrintWriter messages) {
    Source existing = admin.findSource(sourceId).orElse(null);
    String zoneId = timeZone == null ? null : timeZone.getId();
    if (existing == null) {
      if (kind == null) {
        throw new IllegalArgumentException(
            "source '" + sourceId + "' does not exist; pass --kind to create it");
      }
      messages.println("Creating source " + sourceId + " of kind " + kind);
      admin.putSource(sourceId, createSource(kind, "pending", zoneId));
    } else if ((existing.timeZone() == null && zoneId != null) || changesDeclaration(existing)) {
      admin.getSourceToken(sourceId); // Fails while it is revoked, which the update would end.
      admin.putSource(
          sourceId,
          createSource(existing.kind(), null, existing.timeZone() == null ? zoneId : null));
    }
  }

  /** Refuses options that contradict an existing source. */
  void requireMatch(SourceSession session) {
    Source source = session.source();
    if (changesDeclaration(source)) {
      throw new IllegalArgumentException(
          "only an admin can change a source's completeExports, unterminatedFiles or acknowledgedMllp; pass --dir, or use PUT /v1/sources/"
              + session.sourceId());
    }
    ZoneId zone = session.getZone();
    if ((kind != null && !kind.equals(source.kind()))
        || (timeZone != null
            && (zone == null || !timeZone.normalized().equals(zone.normalized())))) {
      throw new IllegalArgumentException(
          "source '%s' has kind %s and time zone %s; omit --kind and --time-zone, or change it with PUT /v1/sources/%1$s"
              .formatted(session.sourceId(), source.kind(), Objects.toString(zone, "none")));
    }
  }

  private Source createSource(String sourceKind, @Nullable String scope, @Nullable String zoneId) {
    return new Source(
        sourceKind, null, scope, zoneId, completeExports, unterminatedFiles, acknowledgedMllp);
  }

  private boolean changesDeclaration(Source source) {
    return changesFlag(completeExports, source.completeExports())
        || changesFlag(unterminatedFiles, source.unterminatedFiles())
        || changesFlag(acknowledgedMllp, source.acknowledgedMllp());
  }

  private static boolean changesFlag(@Nullable Boolean option, @Nullable Boolean stored) {
    return option != null && option != Boolean.TRUE.equals(stored);
  }
}
