package com.cireda.ledger.server.gateway.sync;

import com.cireda.ledger.engine.event.FlatRecommendation;
import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.engine.freshness.Freshness;
import com.cireda.ledger.engine.rules.UnknownRecordTable;
import com.cireda.ledger.engine.summary.ChartSection;
import com.cireda.ledger.engine.summary.ChartSummary;
import com.cireda.ledger.engine.summary.EncodedChart;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Cause;
import com.cireda.ledger.model.Decision;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.PackageRecord;
import com.cireda.ledger.model.RecommendationState;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.model.ReviewItem;
import com.cireda.ledger.model.Severity;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.model.UnknownRecords;
import com.cireda.ledger.model.Verdict;
import com.cireda.ledger.model.Visit;
import com.cireda.ledger.model.Watermark;
import com.cireda.ledger.service.view.ActionView;
import com.cireda.ledger.service.view.Advice;
import com.cireda.ledger.service.view.ChartView;
import com.cireda.ledger.service.view.ExplainedReview;
import com.cireda.ledger.service.view.Explanation;
import com.cireda.ledger.service.view.FactChange;
import com.cireda.ledger.service.view.HeldPackage;
import com.cireda.ledger.service.view.PackageView;
import com.cireda.ledger.service.view.Recall;
import com.cireda.ledger.service.view.RecommendationView;
import com.cireda.ledger.service.view.ReviewView;
import com.cireda.ledger.service.view.Staleness;
import com.cireda.ledger.service.view.SyncReply;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds a reply that has every kind of verdict, flag and notice. */
final class SampleReplies {
  static final long NOW = 1_799_139_600_123_456L;
  private static final long HOUR = 3_600_000_000L;

  static final Fact LAB_RESULT =
      Fact.newBuilder()
          .setSourceId("lab-1")
          .setPatientId("L-17")
          .setRecordId("res-9")
          .setRevision(2)
          .setType(Fact.Type.LAB)
          .setSystem("http://loinc.org")
          .setCode("33914-3")
          .setValue(24.5)
          .setUnit("mL/min")
          .setValidFrom(NOW - 50 * HOUR)
          .setSystemTime(NOW - HOUR)
          .build();

  private static final Decision DEFERRAL =
      Decision.newBuilder()
          .setKind(Action.Kind.DEFER)
          .setDeviceId("d-2")
          .setSystemTime(NOW - HOUR)
          .setVersion(2)
          .setDeferUntil(NOW + HOUR)
          .setOccurredAt(NOW - 2 * HOUR)
          .build();
  private static final Source LAB =
      Source.newBuilder()
          .setSourceId("lab-1")
          .setKind(Source.Kind.LAB)
          .setWatermark(NOW - HOUR)
          .build();
  private static final Source PHARMACY =
      Source.newBuilder().setSourceId("rx-2").setKind(Source.Kind.PHARMACY).build();

  private SampleReplies() {}

  static SyncReply createReply(List<Fact> facts) {
    RecommendationVersion version = createVersion("m-1", facts);
    var explanation =
        new Explanation(
            Demographics.newBuilder().setName("Zoë").build(),
            version,
            List.of(
                new FactChange(FactChange.Kind.CORRECTED, LAB_RESULT, facts.getFirst()),
                new FactChange(FactChange.Kind.ADDED, null, facts.getLast())),
            3,
            true);
    var results = new ArrayList<ActionView>();
    results.add(createResult(40, NOW - HOUR, Verdict.Reason.APPLIED));
    for (Verdict.Reason reason : EnumSet.complementOf(EnumSet.of(Verdict.Reason.UNRECOGNIZED))) {
      results.add(createResult(40L + results.size(), NOW, reason));
    }
    var review =
        new ReviewView(
            "", ReviewItem.Cause.RETRACTION, NOW - 1, NOW - 1, results.getFirst(), 0, null);
    return new SyncReply(
        NOW,
        "nurse-1",
        39L + results.size(),
        true,
        results,
        results,
        Map.of(VersionId.of(version), version),
        Map.of(44L, explanation),
        List.of(
            createPackage(version, List.of(LAB, PHARMACY)).withChart(createChart(facts)),
            createPackage(createVersion("m-2", List.of(LAB_RESULT, LAB_RESULT)), List.of(LAB))),
        Stream.of(Recall.Reason.values())
            .map(reason -> new Recall(new HeldPackage("m-3", "p-0"), reason))
            .toList(),
        List.of(new ExplainedReview(review, explanation)),
        0,
        OptionalLong.empty(),
        false,
        OptionalInt.empty(),
        NOW + 1_000_000);
  }

  private static ActionView createResult(long sequence, long systemTime, Verdict.Reason reason) {
    Action.Builder action =
        Action.newBuilder()
            .setSequence(sequence)
            .setRecommendationId("m-1:metformin-renal")
            .setRecommendationVersion(1)
            .setKind(Action.Kind.ACCEPT);
    Verdict.Builder verdict = Verdict.newBuilder().setReason(reason);
    switch (reason) {
      case IDENTITY_CHANGED -> verdict.setIdentityVersion(2);
      case WITHDRAWN -> verdict.getWithdrawalBuilder().setSystemTime(NOW - 5).addCauses(Cause.TIME);
      case SUPERSEDED -> verdict.setVersion(2);
      case ALREADY_DECIDED -> verdict.setDecision(DEFERRAL);
      case INVALID -> action.setInvalidCause("occurredAt is missing");
      default -> {}
    }
    return new ActionView("m-1", "d-1", "", systemTime, action.build(), verdict.build());
  }

  private static RecommendationVersion createVersion(String memberId, List<Fact> facts) {
    return RecommendationVersion.newBuilder()
        .setMemberId(memberId)
        .setRuleId("metformin-renal")
        .setVersion(2)
        .setRuleVersion(1)
        .setSeverity(Severity.CRITICAL)
        .setSummary("Metformin is contraindicated at an eGFR below 30.")
        .addAllSupporting(facts)
        .addContradicting(LAB_RESULT)
        .addAllCodeNames(Collections.nCopies(facts.size() + 1, "eGFR"))
        .addWatermarks(Watermark.newBuilder().setSourceId("clinic-1").setTime(NOW / HOUR * HOUR))
        .addWatermarks(
            Watermark.newBuilder()
                .setSourceId("lab-1")
                .setTime(facts.getFirst().getSystemTime() / 1000 * 1000))
        .addWatermarks(Watermark.newBuilder().setSourceId("rx-2"))
        .addCauses(Cause.FACTS)
        .build();
  }

  private static ChartView createChart(List<Fact> facts) {
    Set<ChartSection> sections = EnumSet.allOf(ChartSection.class);
    List<ChartSummary.Item> items =
        IntStream.range(0, facts.size())
            .mapToObj(index -> new ChartSummary.Item(facts.get(index), index / 2, index % 3 == 0))
            .toList();
    var summary =
        new ChartSummary(
            Maps.toMap(
                sections,
                section ->
                    new ChartSummary.Section(
                        section == ChartSection.RESULTS ? items : List.of(),
                        section.listFactTypes().size() - 1,
                        section == ChartSection.ALLERGIES)));
    return new ChartView(
        EncodedChart.of(summary, NOW + HOUR),
        Maps.toMap(
            sections,
            section ->
                Staleness.of(
                    new Freshness(List.of(LAB, PHARMACY), NOW, 0),
                    section.listNeededKinds(),
                    false)),
        facts.size() % 2 == 0);
  }

  private static PackageView createPackage(RecommendationVersion version, List<Source> sources) {
    boolean isStale = sources.contains(PHARMACY);
    Staleness staleness =
        isStale
            ? new Staleness(List.of(PHARMACY), List.of(Source.Kind.HOME), true, NOW)
            : new Staleness(List.of(), List.of(), false, NOW + 23 * HOUR);
    var unknown =
        UnknownRecords.Item.newBuilder()
            .setReason(UnknownRecords.Item.Reason.NO_USABLE_RESULT)
            .setFact(version.getSupporting(0));
    var cannotAssess =
        new Advice.CannotAssess(
            "statin-gap",
            "Statin gap",
            staleness,
            true,
            new UnknownRecordTable.Excerpt(List.of(unknown.build()), 4));
    Member.Builder member =
        Member.newBuilder().setMemberId(version.getMemberId()).setIdentityVersion(2);
    member
        .getDemographicsBuilder()
        .setName("Zoë \"Z\" Berg")
        .setBirthDate("1948-03")
        .setSex("female")
        .setDeceasedAt(NOW - HOUR);
    var state =
        RecommendationState.newBuilder()
            .setDecision(DEFERRAL)
            .setPreviousDecision(DEFERRAL.toBuilder().setVersion(1));
    return new PackageView(
        PackageRecord.newBuilder()
            .setPackageId("p-" + sources.size())
            .addVisits(Visit.newBuilder().setVisitId("v-1").setStart(NOW + HOUR))
            .build(),
        "d-1",
        "nurse-1",
        new Advice(
            member.build(),
            new Freshness(sources, NOW, 0),
            staleness,
            OptionalLong.of(NOW + 100 * HOUR),
            isStale ? List.of(cannotAssess) : List.of(),
            List.of(
                new RecommendationView(
                    VersionId.of(version),
                    version,
                    FlatRecommendation.of(state.build()),
                    RecommendationView.Disposition.DEFERRED,
                    staleness))));
  }
}
