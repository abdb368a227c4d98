package com.cireda.ledger.cli.feed;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.feeds.load.SourceSession;
import java.io.PrintWriter;
import java.time.ZoneId;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The configuration of a source that the command creates. */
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

  /** Creates the source, or gives it the time zone that it lacks. */
  void configureSource(AdminClient admin, String sourceId, PrintWriter messages) {
    Source existing = admin.findSource(sourceId).orElse(null);
    String zoneId = timeZone == null ? null : timeZone.getId();
    if (existing == null) {
      if (kind == null) {
        throw new IllegalArgumentException(
            "source '" + sourceId + "' does not exist; pass --kind to create it");
      }
      messages.println("Creating source " + sourceId + " of kind " + kind);
      admin.putSource(sourceId, new Source(kind, null, null, zoneId));
    } else if (existing.timeZone() == null && zoneId != null) {
      admin.getSourceToken(sourceId); // Fails while it is revoked, which the update would end.
      admin.putSource(
          sourceId, new Source(existing.kind(), existing.maxLag(), existing.scope(), zoneId));
    }
  }

  /** Refuses options that contradict an existing source, which is never reconfigured. */
  void requireMatch(SourceSession session) {
    Source source = session.source();
    ZoneId zone = session.getZone();
    if ((kind != null && !kind.equals(source.kind()))
        || (timeZone != null
            && (zone == null || !timeZone.normalized().equals(zone.normalized())))) {
      throw new IllegalArgumentException(
          "source '%s' has kind %s and time zone %s; omit --kind and --time-zone, or change it with PUT /v1/sources/%1$s"
              .formatted(session.sourceId(), source.kind(), Objects.toString(zone, "none")));
    }
  }
}
