package com.cireda.ledger.feeds.load;

import com.cireda.ledger.feeds.FeedReader;
import com.cireda.ledger.feeds.FeedRecord;
import com.cireda.ledger.feeds.Translation;
import java.io.BufferedReader;
import java.io.IOException;
import java.time.Clock;
import java.util.function.Consumer;

/** Has the records of {@code reader} check their dates against {@code clock}. */
record ClockedReader(FeedReader reader, Clock clock) implements FeedReader {
  @Override
  public void readRecords(BufferedReader text, Consumer<FeedRecord> consumer) throws IOException {
    reader.readRecords(text, record -> consumer.accept(addClock(record)));
  }

  @Override
  public void readPatients(BufferedReader text, Consumer<FeedRecord> consumer) throws IOException {
    reader.readPatients(text, record -> consumer.accept(addClock(record)));
  }

  private FeedRecord addClock(FeedRecord record) {
    Consumer<Translation> setPresent = translation -> translation.setPresent(clock.instant());
    return new FeedRecord(
        record.line(),
        record.sizeBytes(),
        record.content(),
        setPresent.andThen(record.translator()),
        record.describesPatient());
  }
}
