package com.cireda.ledger.server.gateway.api;

import com.cireda.ledger.server.gateway.http.Reply;
import com.cireda.ledger.server.gateway.http.Request;
import com.cireda.ledger.server.gateway.json.JsonWriter;
import com.cireda.ledger.server.gateway.json.Times;
import com.cireda.ledger.service.view.AsOf;
import com.cireda.ledger.service.view.Page;
import java.util.Map;
import java.util.TreeMap;

/** The envelopes that writes and reads have in common. */
public final class Replies {
  private Replies() {}

  /** Returns the reply to a write that took effect at {@code systemTime}. */
  public static Reply ofCommit(long systemTime) {
    return ofCommit(systemTime, _ -> {});
  }

  static <T> Reply ofRead(AsOf<T> answer, JsonWriter.Encoder<T> encoder) {
    return Reply.ofJson(json -> {
      json.putSystemTime("asOf", answer.asOf());
      encoder.encode(json, answer.value());
    });
  }

  static <T> Reply ofPage(
      Request request, String name, Page<T> page, JsonWriter.Encoder<T> encoder) {
    return ofPage(
        request,
        new AsOf<>(page.asOf(), page.items(), page.nextCursor()),
        (json, items) -> json.putObjects(name, items, encoder));
  }

  /** The link to the next page pins {@code asOf}, so that the pages form one consistent answer. */
  static <T> Reply ofPage(Request request, AsOf<T> page, JsonWriter.Encoder<T> encoder) {
    String cursor = page.nextCursor();
    return ofRead(
        page,
        (json, value) -> {
          encoder.encode(json, value);
          if (cursor != null) {
            json.put(
                "next",
                request.formatUri(
                    new TreeMap<>(
                        Map.of("asOf", Times.formatSystemTime(page.asOf()), "cursor", cursor))));
          }
        });
  }

  public static Reply ofCommit(long systemTime, JsonWriter.Fields fields) {
    return Reply.ofJson(json -> {
      json.putSystemTime("systemTime", systemTime);
      fields.writeTo(json);
    });
  }
}
