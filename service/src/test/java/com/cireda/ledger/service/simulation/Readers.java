package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;

import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.query.ReadService.FactFilter;
import com.cireda.ledger.service.view.Advice;
import com.cireda.ledger.service.view.AsOf;
import com.cireda.ledger.service.view.ExplainedReview;
import com.cireda.ledger.service.view.Page;
import com.cireda.ledger.service.view.Trace;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** The workload's reads, each with its check. Lists are read in pages of random size. */
record Readers(Client client, AnswerChecks checks, Random random) {
  Advice readAdvice(String memberId, OptionalLong asOf) {
    return client
        .executeRead(
            asOf,
            (ledger, time) -> ledger.getReads().getAdvice(ROOT, memberId, time),
            AsOf::asOf,
            (model, answer) -> checks.checkAdvice(model, answer.value(), answer.asOf()))
        .value();
  }

  void readFacts(String memberId, OptionalLong asOf) {
    var filter =
        new FactFilter(random.nextBoolean(), random.nextInt(3) == 0 ? asOf : OptionalLong.empty());
    readList(
        asOf,
        (ledger, page) -> ledger.getReads().listFacts(ROOT, memberId, filter, page),
        (model, views) -> checks.checkFacts(model, memberId, filter, views));
  }

  void readSources() {
    client.executeRead(
        OptionalLong.empty(),
        (ledger, time) -> ledger.getReads().listSources(ROOT, time),
        AsOf::asOf,
        (model, answer) -> checks.checkSources(model, answer.value()));
  }

  void readActions(String memberId, OptionalLong asOf) {
    readList(
        asOf,
        (ledger, page) -> ledger.getReads().listActions(ROOT, memberId, page),
        (model, views) ->
            checks.checkActions(
                views,
                model.actions.stream()
                    .filter(saved ->
                        Stream.iterate(
                                model.members.get(saved.action().getMemberId()),
                                Objects::nonNull,
                                member -> model.members.get(member.mergedInto))
                            .anyMatch(member -> member.memberId.equals(memberId)))
                    .sorted(
                        Comparator.comparingLong(MemberModel.SavedAction::time)
                            .thenComparing(saved -> saved.action().getMemberId()))
                    .toList()));
  }

  void readTrace(String changeId) {
    client.executeRead(
        OptionalLong.empty(),
        (ledger, time) -> readTracePages(ledger, changeId, time, ""),
        AsOf::asOf,
        (model, answer) -> checks.checkTrace(model, answer.value()));
  }

  private static AsOf<Trace> readTracePages(
      Ledger ledger, String changeId, OptionalLong time, String cursor) {
    AsOf<Trace> page =
        ledger
            .getIdentity()
            .traceChange(ROOT, changeId, new PageRequest(time, cursor, cursor.isEmpty() ? 7 : 40));
    if (page.nextCursor() == null) {
      return page;
    }
    Trace first = page.value();
    Trace rest =
        readTracePages(ledger, changeId, OptionalLong.of(page.asOf()), page.nextCursor()).value();
    return new AsOf<>(
        page.asOf(),
        new Trace(
            first.change(),
            concatLists(first.facts(), rest.facts()),
            concatLists(first.versions(), rest.versions()),
            concatLists(first.packages(), rest.packages()),
            concatLists(first.actions(), rest.actions())));
  }

  private static <T> List<T> concatLists(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  void readReviews(boolean isRecomputed) {
    readList(
        OptionalLong.empty(),
        (ledger, page) -> ledger.getReviews().listReviews(ROOT, "", false, page),
        (model, views) ->
            checks.checkReviews(
                model,
                views.stream().map(item -> ((ExplainedReview) item).review()).toList(),
                isRecomputed));
  }

  private <T> void readList(
      OptionalLong asOf,
      BiFunction<Ledger, PageRequest, Page<T>> readPage,
      BiConsumer<ReferenceModel, List<T>> check) {
    client.executeRead(
        asOf,
        (ledger, time) -> {
          int limit = random.nextInt(10, 60);
          Page<T> page = readPage.apply(ledger, new PageRequest(time, "", limit));
          var items = new ArrayList<>(page.items());
          while (page.nextCursor() != null) {
            page =
                readPage.apply(
                    ledger,
                    new PageRequest(OptionalLong.of(page.asOf()), page.nextCursor(), limit));
            items.addAll(page.items());
          }
          return new AsOf<>(page.asOf(), items);
        },
        AsOf::asOf,
        (model, answer) -> check.accept(model, answer.value()));
  }
}
