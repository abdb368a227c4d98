package com.cireda.ledger.server.gateway.json;

import com.cireda.ledger.server.gateway.problem.Problem;
import com.cireda.ledger.server.gateway.problem.ProblemException;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.util.JsonRecyclerPools;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The gateway's Jackson configuration, which bounds the work that one document can cause. */
final class Json {
  static final String UNKNOWN_FIELD = "is not a known field";
  static final ObjectMapper MAPPER =
      new ObjectMapper(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder()
                          .maxNestingDepth(32)
                          .maxTokenCount(1_000_000)
                          .maxNameLength(256)
                          .maxNumberLength(64)
                          .build())
                  .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                  .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
                  // The default pool is thread-local, and a virtual thread serves one request.
                  .recyclerPool(JsonRecyclerPools.newConcurrentDequePool())
                  .build())
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private Json() {}

  /** Returns the 400 problem for a failure to parse a body that is in memory. */
  static ProblemException toProblem(IOException failure) {
    String detail =
        switch (failure) {
          // The message ends with the name of Jackson's setting, which means nothing to a client.
          case StreamConstraintsException e ->
              e.getOriginalMessage().replaceFirst(", from `.*`", "");
          case JsonProcessingException e ->
              e.getOriginalMessage() + describeLocation(e.getLocation());
          default -> String.valueOf(failure.getMessage());
        };
    return Problem.MALFORMED_JSON.toException("The body is not acceptable JSON: " + detail);
  }

  /** Returns the 400 problem for the field at {@code path}, such as {@code visits[3].start}. */
  static ProblemException toProblem(String path, String requirement) {
    return path.isEmpty()
        ? Problem.INVALID_REQUEST.toException("The body " + requirement)
        : Problem.INVALID_REQUEST.toException(path + " " + requirement).withProperty("field", path);
  }

  static ProblemException toTooLargeProblem(String path, int maxCount) {
    return Problem.REQUEST_TOO_LARGE
        .toException(path + " must have at most " + maxCount + " elements")
        .withProperty("field", path);
  }

  static String joinPath(String parent, String name) {
    return parent.isEmpty() ? name : parent + "." + name;
  }

  static String describeRange(long min, long max) {
    return "must be an integer from " + min + " to " + max;
  }

  private static String describeLocation(@Nullable JsonLocation location) {
    return location == null
        ? ""
        : " (line " + location.getLineNr() + ", column " + location.getColumnNr() + ")";
  }
}
