package com.cireda.ledger.server.gateway.api;

import com.cireda.ledger.server.gateway.http.Request;
import com.cireda.ledger.server.gateway.json.InvalidValueException;
import com.cireda.ledger.server.gateway.json.Texts;
import com.cireda.ledger.server.gateway.json.Times;
import com.cireda.ledger.server.gateway.problem.Problem;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.paging.TimeRange;
import com.cireda.ledger.service.query.ReadService;
import java.util.Optional;
import java.util.OptionalLong;

/** The query parameters that reads have in common. */
final class Queries {
  private static final int DEFAULT_PAGE_LIMIT = 1000;
  private static final int MAX_PAGE_LIMIT = 10_000;

  private Queries() {}

  static OptionalLong findAsOf(Request request) {
    return findSystemTime(request, "asOf");
  }

  static OptionalLong findSystemTime(Request request, String name) {
    return toOptionalLong(request.findQuery(name, Queries::parseSystemTime));
  }

  static PageRequest getPage(Request request) {
    return readPage(request, DEFAULT_PAGE_LIMIT);
  }

  /** For an answer that is normally read whole. */
  static PageRequest getLargePage(Request request) {
    return readPage(request, MAX_PAGE_LIMIT);
  }

  /** For a list whose items each take several reads. */
  static PageRequest getSmallPage(Request request) {
    return readPage(request, DEFAULT_PAGE_LIMIT / 10);
  }

  private static PageRequest readPage(Request request, int defaultLimit) {
    return new PageRequest(
        findAsOf(request),
        request.findQuery("cursor", Texts::checkLabel).orElse(""),
        request.findQuery("limit", Queries::parseLimit).orElse(defaultLimit));
  }

  static TimeRange getTimeRange(Request request) {
    long since = findSystemTime(request, "since").orElse(TimeRange.ALL.since());
    long until = findSystemTime(request, "until").orElse(TimeRange.ALL.until());
    if (since > until) {
      throw Problem.INVALID_REQUEST
          .toException("since must not be after until")
          .withProperty("field", "since");
    }
    String order =
        request
            .findQuery("order", text -> Texts.checkChoice(text, "oldestFirst", "newestFirst"))
            .orElse("");
    return new TimeRange(since, until, order.equals("newestFirst"));
  }

  static ReadService.FactFilter getFactFilter(Request request) {
    return new ReadService.FactFilter(
        findFlag(request, "history").orElse(false),
        toOptionalLong(request.findQuery("validAt", Queries::parseTime)));
  }

  static Optional<Boolean> findFlag(Request request, String name) {
    return request.findQuery(name, text -> Texts.checkChoice(text, "true", "false").equals("true"));
  }

  /** Returns an identifier or prefix that narrows a list, or the empty string. */
  static String getFilter(Request request, String name) {
    return request
        .findQuery(
            name,
            text -> text.isEmpty() ? text : Texts.checkIdentifier(text, Texts.MAX_IDENTIFIER_BYTES))
        .orElse("");
  }

  /** Returns the empty string if {@code memberId} is absent. An empty value is refused. */
  static String getMemberFilter(Request request) {
    return request.findQuery("memberId", Texts::checkIdentifier).orElse("");
  }

  static long parseSystemTime(String text) {
    long systemTime = parseTime(text);
    if (systemTime < 0) {
      throw new InvalidValueException("must not precede 1970-01-01T00:00:00Z");
    }
    return systemTime;
  }

  /** An unencoded plus sign before the offset arrives as a space. */
  private static long parseTime(String text) {
    return Times.parseTime(text.replaceFirst(" (\\d\\d:\\d\\d)$", "+$1"));
  }

  private static int parseLimit(String text) {
    if (!text.matches("[1-9][0-9]{0,4}") || Integer.parseInt(text) > MAX_PAGE_LIMIT) {
      throw new InvalidValueException("must be an integer from 1 to " + MAX_PAGE_LIMIT);
    }
    return Integer.parseInt(text);
  }

  private static OptionalLong toOptionalLong(Optional<Long> value) {
    return value.map(OptionalLong::of).orElseGet(OptionalLong::empty);
  }
}
