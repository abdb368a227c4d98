package com.cireda.ledger.feeds.load;

import com.cireda.ledger.feeds.FeedRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Translates a file's records and passes them on in order. HL7 messages are independent of each
 * other, so they are translated in parallel.
 */
final class TranslationQueue implements AutoCloseable {
  private static final int PARALLEL_SIZE_BYTES = 512 << 10;

  private final String file;
  private final Format format;
  private final Consumer<LoadItem> consumer;
  private final List<FeedRecord> records = new ArrayList<>();
  private long sizeBytes;

  TranslationQueue(String file, Format format, Consumer<LoadItem> consumer) {
    this.file = file;
    this.format = format;
    this.consumer = consumer;
  }

  void addRecord(FeedRecord record) {
    if (format != Format.HL7V2) {
      consumer.accept(translateRecord(record));
      return;
    }
    records.add(record);
    sizeBytes += record.sizeBytes();
    if (sizeBytes >= PARALLEL_SIZE_BYTES) {
      flushRecords();
    }
  }

  private void flushRecords() {
    List<LoadItem> items = records.parallelStream().map(this::translateRecord).toList();
    records.clear();
    sizeBytes = 0;
    items.forEach(consumer);
  }

  private LoadItem translateRecord(FeedRecord record) {
    return LoadItem.translateRecord(file, format, record);
  }

  /** Passes on the remaining records, also those that precede a read error. */
  @Override
  public void close() {
    flushRecords();
  }
}
