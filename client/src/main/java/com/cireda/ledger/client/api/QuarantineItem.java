package com.cireda.ledger.client.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Input that could not be loaded.
 *
 * @param patientIds the patients that it names, whose dependent rules show {@code cannotAssess}
 *     while it is open. Without one, it holds its source's watermark.
 * @param types the observation types that it may state; by default those of the source's kind
 */
public record QuarantineItem(
    String quarantineId,
    String file,
    long line,
    String cause,
    String format,
    String content,
    @Nullable List<String> patientIds,
    @Nullable List<String> types) {
  /** Creates an item that names no patient. */
  public QuarantineItem(
      String quarantineId, String file, long line, String cause, String format, String content) {
    this(quarantineId, file, line, cause, format, content, null, null);
  }
}
