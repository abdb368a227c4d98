package com.cireda.ledger.client.api;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One atomic write of a source. {@code resolve} lists the quarantine ids that it closes. */
public record ObservationBatch(
    List<Observation> observations,
    @Nullable Instant watermark,
    @Nullable List<QuarantineItem> quarantine,
    @Nullable List<String> resolve,
    @Nullable List<ArchivedMessage> archive) {
  /**
   * A message that states no fact. It is stored once per {@code messageId}, and no rule reads it. A
   * read of it appears in the audit trails of the members of {@code patientIds}.
   */
  public record ArchivedMessage(
      String messageId, String content, @Nullable List<String> patientIds) {
    /** Creates a message that concerns no patient. */
    public ArchivedMessage(String messageId, String content) {
      this(messageId, content, null);
    }
  }

  /** Creates a batch that archives nothing. */
  public ObservationBatch(
      List<Observation> observations,
      @Nullable Instant watermark,
      @Nullable List<QuarantineItem> quarantine,
      @Nullable List<String> resolve) {
    this(observations, watermark, quarantine, resolve, null);
  }

  public static ObservationBatch of(List<Observation> observations, @Nullable Instant watermark) {
    return new ObservationBatch(observations, watermark, null, null);
  }
}
