package com.cireda.ledger.server.gateway.api;

import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.model.Severity;
import com.cireda.ledger.server.gateway.auth.Access;
import com.cireda.ledger.server.gateway.format.AdviceWriter;
import com.cireda.ledger.server.gateway.format.FactJson;
import com.cireda.ledger.server.gateway.format.MemberJson;
import com.cireda.ledger.server.gateway.format.RecommendationJson;
import com.cireda.ledger.server.gateway.format.VerdictJson;
import com.cireda.ledger.server.gateway.http.Reply;
import com.cireda.ledger.server.gateway.http.Request;
import com.cireda.ledger.server.gateway.http.Route;
import com.cireda.ledger.server.gateway.json.EnumNames;
import com.cireda.ledger.server.gateway.json.InvalidValueException;
import com.cireda.ledger.server.gateway.json.JsonWriter;
import com.cireda.ledger.server.gateway.json.Texts;
import com.cireda.ledger.server.gateway.json.Times;
import com.cireda.ledger.server.gateway.problem.Problem;
import com.cireda.ledger.service.outbound.DecisionReport;
import com.cireda.ledger.service.outbound.MemberExport;
import com.cireda.ledger.service.outbound.Worklist;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.view.AsOf;
import com.cireda.ledger.service.view.RecommendationView;
import com.google.common.collect.Streams;
import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The worklist, the counts of decisions and a member's export. */
public final class ReportRoutes {
  private static final int DEFAULT_PERIOD_COUNT = 12;
  private static final int MAX_PERIOD_COUNT = 400;
  private static final EnumNames<Severity> SEVERITIES =
      new EnumNames<>(EnumSet.range(Severity.INFO, Severity.CRITICAL));
  private static final EnumNames<RecommendationView.Disposition> DISPOSITIONS =
      new EnumNames<>(EnumSet.allOf(RecommendationView.Disposition.class));
  private static final List<String> COUNT_COLUMNS =
      Stream.concat(
              Stream.of("accepted", "dismissed", "deferred", "conflicts"),
              DecisionReport.DISMISSAL_REASONS.stream())
          .toList();

  private record ReportRow(LocalDate period, String ruleId, Map<String, Long> countsByColumn) {}

  private final Cluster cluster;
  private final Worklist worklist;

  public ReportRoutes(Cluster cluster, Worklist worklist) {
    this.cluster = cluster;
    this.worklist = worklist;
  }

  public List<Route> getRoutes() {
    return List.of(
        Route.get("/v1/recommendations", Access.ANY_USER, this::listRecommendations),
        Route.get("/v1/reports/decisions", Access.ANY_USER, this::countDecisions),
        Route.get("/v1/members/{memberId}/export", Access.ANY_USER, this::exportMember));
  }

  private Reply listRecommendations(Request request) {
    var filter =
        new Worklist.Filter(
            findChoice(request, "severity", SEVERITIES::parse),
            findChoice(request, "disposition", DISPOSITIONS::parse),
            findChoice(
                request,
                "delivered",
                text -> Texts.checkChoice(text, "true", "false").equals("true")));
    String memberId = Queries.getMemberFilter(request);
    PageRequest range = Queries.getSmallPage(request);
    Worklist.WorklistPage page =
        memberId.isEmpty()
            ? worklist.listRecommendations(request.getCaller(), filter, range)
            : worklist.listMemberRecommendations(request.getCaller(), memberId, filter, range);
    return Replies.ofPage(
        request,
        new AsOf<>(page.items().asOf(), page.items().items(), page.items().nextCursor()),
        (json, items) -> {
          json.putObjects("recommendations", items, ReportRoutes::writeItem);
          if (page.sources() != null) {
            AdviceWriter.writeStaleness(json, page.sources());
          }
        });
  }

  private static void writeItem(JsonWriter json, Worklist.Item item) throws IOException {
    RecommendationJson.writeReference(json, item.version());
    json.put("memberName", item.memberName());
    json.put("disposition", item.disposition());
    json.put("delivered", item.isDelivered());
    if (item.staleness() != null) {
      json.putSystemTime("waitingSince", item.waitingSince());
      AdviceWriter.writeStaleness(json, item.staleness());
    }
  }

  /** An empty parameter counts as absent. */
  private static <T> @Nullable T findChoice(
      Request request, String name, Function<String, T> parser) {
    return Queries.getFilter(request, name).isEmpty() ? null : request.getQuery(name, parser);
  }

  private Reply exportMember(Request request) {
    return Replies.ofPage(
        request,
        MemberExport.readPage(
            cluster,
            request.getCaller(),
            request.getPathIdentifier("memberId"),
            Queries.getLargePage(request)),
        (json, export) -> {
          json.putObjectOrNull("member", export.member(), MemberJson::writeMember);
          json.putObjects("visits", export.visits(), MemberJson::writeVisit);
          json.putObjects(
              "facts",
              export.facts(),
              (_, fact) -> {
                FactJson.writeChartFact(json, fact);
                json.put("effective", export.effectiveFacts().contains(fact));
              });
          json.putObjects(
              "versions",
              export.versions(),
              (_, version) -> {
                RecommendationJson.writeExplained(json, version);
                boolean isStanding = export.standingIds().contains(VersionId.of(version));
                json.put("standing", isStanding);
                if (isStanding && export.staleness() != null) {
                  AdviceWriter.writeStaleness(
                      json, export.staleness().getStaleness(version.getRuleId()));
                }
              });
          json.putObjects("actions", export.actions(), VerdictJson::writeAction);
        });
  }

  private Reply countDecisions(Request request) {
    ZoneId zone = request.findQuery("timeZone", ReportRoutes::parseZone).orElse(ZoneOffset.UTC);
    boolean isCsv =
        request
            .findQuery("format", text -> Texts.checkChoice(text, "json", "csv"))
            .orElse("")
            .equals("csv");
    AsOf<List<DecisionReport.Period>> periods =
        new DecisionReport(cluster)
            .countDecisions(
                request.getCaller(),
                Queries.findAsOf(request),
                asOf -> listBoundaries(request, zone, asOf));
    List<ReportRow> rows =
        periods.value().stream().flatMap(period -> listRows(period, zone).stream()).toList();
    OptionalLong countedFrom =
        new DecisionReport(cluster)
            .findCountingStart(periods.asOf()).stream()
                .filter(time -> time > periods.value().getFirst().start())
                .findFirst();
    if (isCsv) {
      List<String> notes = countedFrom.stream().mapToObj(Times::formatSystemTime).toList();
      return Reply.ofBody(
          "text/csv; charset=utf-8",
          output -> {
            try (CsvWriter csv = CsvWriter.builder().build(output)) {
              csv.writeRecord(
                  Streams.concat(
                          Stream.of("period", "ruleId"),
                          COUNT_COLUMNS.stream(),
                          notes.stream().map(_ -> "countedFrom"))
                      .toList());
              rows.forEach(row ->
                  csv.writeRecord(
                      Streams.concat(
                              Stream.of(row.period(), row.ruleId()),
                              COUNT_COLUMNS.stream()
                                  .map(name -> row.countsByColumn().getOrDefault(name, 0L)),
                              notes.stream())
                          .map(String::valueOf)
                          .toList()));
            }
          });
    }
    return Replies.ofRead(
        periods,
        (json, _) -> {
          if (countedFrom.isPresent()) {
            json.putSystemTime("countedFrom", countedFrom.getAsLong());
          }
          json.putObjects(
              "rows",
              rows,
              (_, row) -> {
                json.put("period", row.period().toString());
                json.put("ruleId", row.ruleId());
                for (String name : COUNT_COLUMNS) {
                  json.put(name, row.countsByColumn().getOrDefault(name, 0L).longValue());
                }
              });
        });
  }

  private static Collection<ReportRow> listRows(DecisionReport.Period period, ZoneId zone) {
    var rowsByRule = new TreeMap<String, ReportRow>();
    period
        .counts()
        .forEach((category, count) -> {
          ReportRow row =
              rowsByRule.computeIfAbsent(
                  category.ruleId(),
                  ruleId -> new ReportRow(toDate(period.start(), zone), ruleId, new HashMap<>()));
          String column =
              switch (category.kind()) {
                case ACCEPT -> "accepted";
                case DISMISS -> "dismissed";
                case DEFER -> "deferred";
                default -> "conflicts";
              };
          row.countsByColumn().merge(column, count, Long::sum);
          row.countsByColumn().merge(category.reason(), count, Long::sum);
        });
    return rowsByRule.values();
  }

  private static List<Long> listBoundaries(Request request, ZoneId zone, long asOf) {
    String period =
        request
            .findQuery("period", text -> Texts.checkChoice(text, "day", "week", "month"))
            .orElse("day");
    ChronoUnit unit = ChronoUnit.valueOf(period.toUpperCase(Locale.ROOT) + 'S');
    LocalDate last =
        request
            .findQuery("to", text -> Times.parseDate(text).end().minusDays(1))
            .orElse(toDate(asOf, zone));
    LocalDate requested =
        request
            .findQuery("from", text -> Times.parseDate(text).start())
            .orElse(last.minus(DEFAULT_PERIOD_COUNT - 1, unit));
    LocalDate first =
        switch (unit) {
          case WEEKS -> requested.with(DayOfWeek.MONDAY);
          case MONTHS -> requested.withDayOfMonth(1);
          default -> requested;
        };
    long periodCount = unit.between(first, last) + 1;
    if (requested.isAfter(last) || periodCount > MAX_PERIOD_COUNT) {
      throw Problem.INVALID_REQUEST
          .toException("from and to must span 1 to " + MAX_PERIOD_COUNT + " periods")
          .withProperty("field", "from");
    }
    return LongStream.rangeClosed(0, periodCount)
        .mapToObj(index ->
            TimeUnit.SECONDS.toMicros(first.plus(index, unit).atStartOfDay(zone).toEpochSecond()))
        .toList();
  }

  private static LocalDate toDate(long micros, ZoneId zone) {
    return LocalDate.ofInstant(Instant.EPOCH.plus(micros, ChronoUnit.MICROS), zone);
  }

  private static ZoneId parseZone(String text) {
    try {
      return ZoneId.of(text);
    } catch (DateTimeException _) {
      throw new InvalidValueException("must be an IANA time zone, such as America/Chicago");
    }
  }
}
