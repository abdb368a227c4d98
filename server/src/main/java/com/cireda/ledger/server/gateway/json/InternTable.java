package com.cireda.ledger.server.gateway.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;

/** Numbers the texts that many cached versions share, up to a fixed capacity. Thread-safe. */
public final class InternTable<T> {
  /** The index of empty text, which also stands for any text that was not admitted. */
  public static final short NONE = 0;

  private static final int MAX_COUNT = 8192;

  /** Longer texts, such as a list of 100 sources, share {@link #MAX_LONG_TEXT_BYTES}. */
  private static final int MAX_SHORT_TEXT_BYTES = 1024;

  private static final int MAX_LONG_TEXT_BYTES = 4 << 20;

  private final Function<byte[], T> decoder;
  private final Map<String, Short> indexes = new ConcurrentHashMap<>();
  private final AtomicReferenceArray<T> values = new AtomicReferenceArray<>(MAX_COUNT);
  private int longTextBytes;

  public InternTable(Function<byte[], T> decoder) {
    this.decoder = decoder;
    addText("");
  }

  public short internRange(byte[] bytes, int start, int end) {
    // Latin-1 maps each byte to one character.
    String text = new String(bytes, start, end - start, ISO_8859_1);
    Short index = indexes.get(text);
    return index != null ? index : addText(text);
  }

  public T getValue(int index) {
    return values.get(index);
  }

  private synchronized short addText(String text) {
    int index = indexes.size();
    int longBytes = text.length() > MAX_SHORT_TEXT_BYTES ? text.length() : 0;
    if (index < MAX_COUNT
        && longBytes <= MAX_LONG_TEXT_BYTES - longTextBytes
        && !indexes.containsKey(text)) {
      longTextBytes += longBytes;
      values.set(index, decoder.apply(text.getBytes(ISO_8859_1)));
      indexes.put(text, (short) index);
    }
    return indexes.getOrDefault(text, NONE);
  }
}
