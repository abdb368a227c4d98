package com.cireda.ledger.server.gateway.json;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One or more fields after a comma, rendered once and copied into many objects. */
public interface JsonFragment {
  /** Appends the text to {@code plain}, and as the content of a JSON string to {@code escaped}. */
  void writeTo(OutputBuffer plain, @Nullable OutputBuffer escaped);

  static JsonFragment render(JsonWriter.Fields fields) {
    return new TextFragment(renderBytes(fields));
  }

  static byte[] renderBytes(JsonWriter.Fields fields) {
    OutputBuffer document = new OutputBuffer(256);
    try {
      JsonWriter.writeDocument(document, fields);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    byte[] bytes = Arrays.copyOf(document.getArray(), document.size() - 1);
    bytes[0] = ',';
    return bytes;
  }
}
