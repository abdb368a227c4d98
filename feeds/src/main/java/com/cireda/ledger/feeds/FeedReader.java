package com.cireda.ledger.feeds;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.function.Consumer;

/** Splits the text of one format into records, in constant memory. */
public interface FeedReader {
  /**
   * Passes each record to {@code consumer}, in order.
   *
   * @throws IOException if the text as a whole is not in this format
   */
  void readRecords(BufferedReader text, Consumer<FeedRecord> consumer) throws IOException;

  /** The first pass over a file, which passes on only the patients that other records refer to. */
  default void readPatients(BufferedReader text, Consumer<FeedRecord> consumer)
      throws IOException {}
}
