package com.cireda.ledger.server.gateway.sync;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.protocol.Wire;
import com.cireda.ledger.server.gateway.format.ObservationJson;
import com.cireda.ledger.server.gateway.format.SyncJson;
import com.cireda.ledger.server.gateway.problem.ProblemException;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnknownFieldSet;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Mutates valid bodies for the streaming readers. Each must parse or get a 4xx problem, with an
 * allocation and a result that are linear in its size. {@code -Dfuzz.seed} and {@code -Dfuzz.count}
 * select a longer run.
 */
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReaderFuzzTest {
  private static final long SEED = Long.getLong("fuzz.seed", 1);
  private static final int BODY_COUNT = Integer.getInteger("fuzz.count", 5000);
  private static final int MAX_ALLOCATION_RATIO = 400;
  private static final int FIXED_ALLOCATION_BYTES = 8 << 20;
  private static final Pattern JSON_TOKEN = Pattern.compile("\"[^\"]*\"|[-\\w.]+");
  private static final List<String> JSON_VALUES =
      List.of(
          "null",
          "true",
          "-1",
          "0",
          "1e999",
          "1e-999999999",
          "9223372036854775807",
          "9223372036854775808",
          "\"\"",
          "\"..\"",
          "\"\\ud800\"",
          "\"\\u0000\"",
          "\"0000-00-00\"",
          "\"9999-12-31T23:59:60Z\"",
          "\"9999-12-31T23:59:59-18:00\"",
          "\"0001-01-01\"",
          "\"2027-02-30T00:00:00+19:00\"",
          "\"2027-13\"",
          "[]",
          "{}",
          "[null]",
          "[{}]",
          "{\"a\": [1, {\"b\": \"\\udc00\"}]}",
          "[".repeat(40),
          '"' + "é".repeat(9000) + '"');
  private static final String SYNC =
      """
      {"actions": [{"sequence": 1, "memberId": "m", "packageId": "p", "recommendationId": "m:r", "recommendationVersion": 1,
        "kind": "defer", "occurredAt": "2027-01-06T15:04:00Z", "overrideReason": "o", "note": "n",
        "deferUntil": "2027-01-07T15:04:00Z", "extra": {"a": [1]}}],
       "held": [{"memberId": "m", "packageId": "p"}], "packages": "none", "noticesAfter": "2027-01-06T15:04:00Z"}
      """;
  private static final String BATCH =
      """
      {"observations": [{"patientId": "p", "recordId": "r", "revision": 1, "type": "lab", "system": "s", "code": "c",
        "display": "d", "value": 1.5, "unit": "u", "validFrom": "2027-01", "validTo": "2027-03-06T15:04:00Z",
        "otherCodings": [{"system": "s", "code": "o"}], "patient": {"birthDate": "1950-01-02", "sex": "male"}},
        {"patientId": "p", "recordId": "r/", "revision": 2, "status": "retracted", "prefix": true}],
       "quarantine": [{"quarantineId": "q", "cause": "c", "line": 1, "patientIds": ["p"], "types": ["lab"]}],
       "archive": [{"messageId": "m", "content": "c"}], "resolve": ["q"], "watermark": "2027-01-06T15:04:00Z"}
      """;

  private final Random random = new Random(SEED);

  @Test
  void readsMutatedJsonSyncs() {
    fuzzReader(() -> mutateJson(SYNC), body -> countBytes(SyncJson.decodeRequest(body).actions()));
  }

  @Test
  void readsMutatedBatches() {
    fuzzReader(
        () -> mutateJson(BATCH),
        body ->
            countBytes(
                ObservationJson.decodeBatch(body, "lab", ZoneId.of("America/Chicago")).facts()));
  }

  @Test
  void readsRandomCompactSyncs() {
    fuzzReader(
        () ->
            generateMessage(0)
                .concat(Wire.SyncRequest.newBuilder().setFirstSequence(1).build().toByteString())
                .toByteArray(),
        body -> countBytes(new CompactRequestReader(body).decodeRequest().actions()));
  }

  /** {@code reader} returns the serialized size of its result. */
  private void fuzzReader(Supplier<byte[]> generator, ToLongFunction<byte[]> reader) {
    var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    int parsedCount = 0;
    for (int number = 0; number < BODY_COUNT; number++) {
      byte[] body = random.nextInt(4) == 0 ? mutateBytes(generator.get()) : generator.get();
      String description = "body " + number + " of seed " + SEED;
      // The first read also loads classes.
      long resultBytes = readBody(body, reader, description);
      long initialBytes = threads.getCurrentThreadAllocatedBytes();
      assertThat(readBody(body, reader, description))
          .as(description)
          .isEqualTo(resultBytes)
          .isLessThan(4L * body.length + (3 << 20));
      assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes)
          .as("allocation for %s", description)
          .isLessThan((long) MAX_ALLOCATION_RATIO * body.length + FIXED_ALLOCATION_BYTES);
      parsedCount += resultBytes > 0 ? 1 : 0;
    }
    assertThat(parsedCount)
        .as("bodies that were parsed")
        .isBetween(BODY_COUNT / 50, BODY_COUNT - 1);
  }

  private static long readBody(byte[] body, ToLongFunction<byte[]> reader, String description) {
    try {
      return reader.applyAsLong(body);
    } catch (ProblemException problem) {
      assertThat(problem.getStatus()).as(description).isIn(400, 413);
      assertThat(problem.getDetail().length()).as(description).isLessThan(16 << 10);
      return 0;
    } catch (RuntimeException e) {
      throw new AssertionError(description, e);
    }
  }

  private static long countBytes(List<? extends MessageLite> messages) {
    return messages.stream().mapToLong(MessageLite::getSerializedSize).sum();
  }

  private byte[] mutateJson(String json) {
    List<String> tokens = JSON_TOKEN.matcher(json).results().map(MatchResult::group).toList();
    return JSON_TOKEN
        .matcher(json)
        .replaceAll(token -> {
          List<String> choices = random.nextInt(4) == 0 ? tokens : JSON_VALUES;
          return Matcher.quoteReplacement(
              random.nextInt(tokens.size()) == 0
                  ? choices.get(random.nextInt(choices.size()))
                  : token.group());
        })
        .getBytes(UTF_8);
  }

  /** Replaces, removes or repeats a short range. */
  private byte[] mutateBytes(byte[] body) {
    int start = random.nextInt(body.length);
    byte[] range =
        Arrays.copyOfRange(body, start, Math.min(body.length, start + 1 + random.nextInt(8)));
    if (random.nextBoolean()) {
      random.nextBytes(range);
    }
    return ByteString.copyFrom(body, 0, start)
        .concat(repeatBytes(range, random.nextBoolean() ? 0 : drawCount()))
        .concat(ByteString.copyFrom(body).substring(start + range.length))
        .toByteArray();
  }

  /** Generates low field numbers with any content, some of them repeated many times. */
  private ByteString generateMessage(int depth) {
    ByteString message = ByteString.EMPTY;
    for (int fieldCount = random.nextInt(8); fieldCount > 0; fieldCount--) {
      var value = UnknownFieldSet.Field.newBuilder();
      if (random.nextInt(3) == 0) {
        value.addVarint(random.nextLong() >> random.nextInt(64));
      } else {
        value.addLengthDelimited(
            depth == 0
                ? generateMessage(1)
                : ByteString.copyFromUtf8(random.nextBoolean() ? "" : "a".repeat(drawCount())));
      }
      byte[] field =
          UnknownFieldSet.newBuilder()
              .addField(1 + random.nextInt(8), value.build())
              .build()
              .toByteArray();
      message =
          message.concat(repeatBytes(field, Math.min(drawCount(), 1 + 20_000 / field.length)));
    }
    return message;
  }

  private int drawCount() {
    return random.nextInt(8) == 0 ? 1 << random.nextInt(15) : 1;
  }

  private static ByteString repeatBytes(byte[] bytes, int count) {
    return ByteString.copyFrom(Collections.nCopies(count, ByteString.copyFrom(bytes)));
  }
}
