package com.cireda.ledger.feeds.fhir;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.feeds.RecordVersion;
import com.cireda.ledger.feeds.fhir.ResourceFacts.Stage;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.stream.Stream;

/** Reads from the ledger what orders the latest stored version of a resource. */
public record StoredVersions(AdminClient sourceApi, String sourceId) {
  /** Above the revision of every versionId, which has at most nine digits. */
  private static final long TIMED_REVISION_MIN = Stage.PROVISIONAL.toRevision(1_000_000_000);

  /** Returns the stored versions of the resource that {@code resource} is a version of. */
  public Stream<RecordVersion> streamVersions(String patientId, RecordVersion resource) {
    String path = Request.formatPath("/v1/sources/%s/patients/%s", sourceId, patientId);
    String key = resource.key();
    if (key.startsWith("Patient/")) {
      return Stream.ofNullable(sourceApi.get(path + "/latest-update").get("update"))
          .map(update ->
              new RecordVersion(
                  key,
                  "",
                  update.required("hasTime").asBoolean(),
                  update.required("hasVersion").asBoolean()));
    }
    // Only the first server that uses an id keeps it unqualified.
    return (resource.namespace().isEmpty()
            ? Stream.of(key)
            : Stream.of(key, resource.namespace() + '^' + key))
        .map(recordId -> path + Request.formatPath("/latest-revision?recordId=%s", recordId))
        .flatMap(url -> Stream.ofNullable(sourceApi.get(url).get("record")))
        .map(record -> decodeVersion(key, record));
  }

  /** An undated deletion takes the next revision on any scale, so a retraction shows no order. */
  private static RecordVersion decodeVersion(String key, JsonNode record) {
    long revision =
        record.required("retracted").asBoolean() ? 0 : record.required("revision").asLong();
    return new RecordVersion(
        key, "", revision >= TIMED_REVISION_MIN, revision >= Stage.PROVISIONAL.toRevision(1));
  }
}
