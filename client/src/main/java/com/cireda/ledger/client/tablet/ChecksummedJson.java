package com.cireda.ledger.client.tablet;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.client.api.Json;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;

/** A tablet's file: a JSON object with a {@code checksum} field, which earlier releases omitted. */
final class ChecksummedJson {
  private static final String CHECKSUM_FIELD = "checksum";

  /** Packages have signatures, and a damaged one must not cost the unsent actions. */
  private static final List<String> EXCLUDED_FIELDS = List.of(CHECKSUM_FIELD, "bundle", "packages");

  private ChecksummedJson() {}

  static void writeFile(Path file, Object value, FileCipher cipher) throws IOException {
    byte[] json = Json.encode(value);
    long checksum = computeChecksum(Json.decode(json, ObjectNode.class));
    byte[] prefix = ("{\"" + CHECKSUM_FIELD + "\":" + checksum + ",").getBytes(UTF_8);
    cipher.writeFile(
        file,
        ByteBuffer.allocate(prefix.length + json.length - 1)
            .put(prefix)
            .put(json, 1, json.length - 1)
            .array());
  }

  static <T> T readFile(Path file, Class<T> type, FileCipher cipher) throws IOException {
    byte[] json = cipher.readFile(file);
    try {
      ObjectNode fields = Json.MAPPER.readValue(json, ObjectNode.class);
      JsonNode expected = fields.get(CHECKSUM_FIELD);
      if (expected != null && expected.asLong() != computeChecksum(fields)) {
        throw new IOException("the content does not have the checksum " + expected);
      }
      return Json.MAPPER.readValue(json, type);
    } catch (IOException e) {
      throw new IOException(file + " is damaged", e);
    }
  }

  private static long computeChecksum(ObjectNode fields) {
    var checksum = new CRC32C();
    checksum.update(Json.encode(fields.remove(EXCLUDED_FIELDS)));
    return checksum.getValue();
  }
}
