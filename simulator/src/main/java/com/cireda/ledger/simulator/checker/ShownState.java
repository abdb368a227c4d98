package com.cireda.ledger.simulator.checker;

import com.cireda.ledger.simulator.checker.model.Sources;
import com.cireda.ledger.simulator.checker.rules.Conclusion;
import com.cireda.ledger.simulator.checker.rules.Fact;
import com.cireda.ledger.simulator.checker.rules.Rule;
import com.cireda.ledger.simulator.checker.wire.BinaryReader;
import com.cireda.ledger.simulator.checker.wire.BinaryWriter;
import com.cireda.ledger.simulator.checker.wire.ChartSummary;
import com.cireda.ledger.simulator.checker.wire.Evidence;
import com.cireda.ledger.simulator.checker.wire.Json;
import com.cireda.ledger.simulator.checker.wire.MemberView;
import com.cireda.ledger.simulator.checker.wire.Micros;
import com.cireda.ledger.simulator.checker.wire.Observation;
import com.cireda.ledger.simulator.checker.wire.PackageSummary;
import com.cireda.ledger.simulator.checker.wire.Trace;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a package or a recommendations reply showed, reduced to what the replay of its member needs.
 *
 * @param packageId empty for a read, as is {@code deviceId}
 * @param isComplete false for the summary of a package, which has no content of versions, and
 *     {@code chartSummary} in place of {@code chart}
 */
record ShownState(
    String memberId,
    long time,
    String packageId,
    String deviceId,
    int identityVersion,
    boolean isComplete,
    boolean isPending,
    List<Version> versions,
    List<String> unassessedRuleIds,
    @Nullable Chart chart,
    @Nullable ChartSummary chartSummary) {

  /**
   * A package's chart.
   *
   * @param itemHashes the {@link #hashItem} of each item
   * @param cutTimes for each section, the earliest start of an item if it omits some, or else
   *     {@link Micros#MIN}
   */
  record Chart(Set<Long> itemHashes, List<Long> cutTimes) {
    /** With only 32 bits, two facts of some member would collide in a large run. */
    static long hashItem(Fact fact) {
      return ((long) fact.recordId().hashCode() << Integer.SIZE) + fact.hashContent();
    }
  }

  /**
   * One recommendation. A summary lacks {@code content}, and that of a JSON package has an empty
   * {@code disposition}.
   */
  record Version(Rule rule, int number, String disposition, @Nullable Content content) {
    @Override
    public String toString() {
      return "v" + number + (content == null ? "" : " " + content.conclusion);
    }
  }

  /**
   * What a version states.
   *
   * @param pinnedUntil when a source first stated a later watermark than the one that is pinned
   * @param evidenceHashes the {@link Fact#hashContent} of each item of evidence
   */
  record Content(
      Conclusion conclusion,
      int supportingOmitted,
      int contradictingOmitted,
      int watermarksHash,
      int watermarksOmitted,
      long pinnedUntil,
      List<Integer> evidenceHashes) {
    boolean isShortened() {
      return supportingOmitted + contradictingOmitted > 0;
    }

    boolean matches(Conclusion expected) {
      return conclusion.severity().equals(expected.severity())
          && matches(conclusion.supporting(), supportingOmitted, expected.supporting(), false)
          && matches(
              conclusion.contradicting(),
              contradictingOmitted,
              expected.contradicting(),
              expected.variantsHash() != 0);
    }

    /**
     * Variants are separate items of a list, so {@code omittedCount} may exceed the revisions left.
     */
    private static boolean matches(
        Set<Evidence> shown, int omittedCount, Set<Evidence> expected, boolean hasVariants) {
      int surplus = shown.size() + omittedCount - expected.size();
      return expected.containsAll(shown) && (surplus == 0 || (hasVariants && surplus > 0));
    }
  }

  static ShownState ofPackage(MemberView view, String deviceId, Sources sources) {
    return create(view, view.memberId(), view.systemTime(), view.packageId(), deviceId, sources);
  }

  static ShownState ofSummary(PackageSummary summary, String deviceId) {
    List<Version> versions = new ArrayList<>();
    for (Trace.Version item : summary.versions()) {
      String disposition =
          summary.dispositions().isEmpty() ? "" : summary.dispositions().get(versions.size());
      versions.add(
          new Version(
              Rule.parseRecommendationId(item.recommendationId()),
              item.version(),
              disposition,
              null));
    }
    return createSummary(
        summary.memberId(),
        summary.systemTime(),
        summary.packageId(),
        deviceId,
        summary.identityVersion(),
        versions,
        summary.chart());
  }

  private static ShownState createSummary(
      String memberId,
      long time,
      String packageId,
      String deviceId,
      int identityVersion,
      List<Version> versions,
      @Nullable ChartSummary chart) {
    return new ShownState(
        memberId,
        time,
        packageId,
        deviceId,
        identityVersion,
        false,
        false,
        versions,
        List.of(),
        null,
        chart);
  }

  void writeTo(BinaryWriter output) {
    output.writeBoolean(isComplete);
    if (isComplete) {
      output.writeBytes(Json.encode(this));
    } else {
      output
          .writeString(memberId)
          .writeNumber(time)
          .writeString(packageId)
          .writeString(deviceId)
          .writeNumber(identityVersion)
          .writeList(
              versions,
              (version, _) ->
                  output
                      .writeString(version.rule.name())
                      .writeNumber(version.number)
                      .writeString(version.disposition))
          .writeNullable(chartSummary, ChartSummary::writeTo);
    }
  }

  static ShownState readFrom(BinaryReader input) {
    return input.readBoolean()
        ? Json.parse(input.readBytes(), ShownState.class)
        : createSummary(
            input.readString(),
            input.readLong(),
            input.readString(),
            input.readString(),
            input.readInt(),
            input.readList(_ ->
                new Version(
                    Rule.valueOf(input.readString()), input.readInt(), input.readString(), null)),
            input.readNullable(ChartSummary::readFrom));
  }

  static ShownState ofRead(MemberView view, String memberId, long time, Sources sources) {
    return create(view, memberId, time, "", "", sources);
  }

  private static ShownState create(
      MemberView view,
      String memberId,
      long time,
      String packageId,
      String deviceId,
      Sources sources) {
    return new ShownState(
        memberId,
        time,
        packageId,
        deviceId,
        view.identityVersion(),
        true,
        view.isPendingRecompute(),
        view.recommendations().stream()
            .map(item ->
                new Version(
                    Rule.parseRecommendationId(item.recommendationId()),
                    item.version(),
                    item.disposition(),
                    toContent(item, sources)))
            .toList(),
        view.cannotAssess().stream().map(MemberView.CannotAssess::ruleId).toList(),
        view.chart() == null || view.chart().isEmpty() ? null : toChart(view.chart(), sources),
        null);
  }

  private static Chart toChart(Map<String, MemberView.ChartSection> sections, Sources sources) {
    var chart = new Chart(new HashSet<>(), new ArrayList<>());
    for (String name : MemberView.SECTION_NAMES) {
      MemberView.ChartSection section =
          sections.getOrDefault(name, new MemberView.ChartSection(List.of(), 0));
      long earliest = Micros.NEVER;
      for (Observation item : section.items()) {
        Fact fact = sources.parseFact(item);
        chart.itemHashes.add(Chart.hashItem(fact));
        earliest = Math.min(earliest, fact.validFrom());
      }
      chart.cutTimes.add(section.omittedCount() > 0 ? earliest : Micros.MIN);
    }
    return chart;
  }

  private static Content toContent(MemberView.Recommendation item, Sources sources) {
    List<Fact> supporting = item.supporting().stream().map(sources::parseFact).toList();
    List<Fact> contradicting = item.contradicting().stream().map(sources::parseFact).toList();
    return new Content(
        new Conclusion(
            item.severity(),
            Fact.collectEvidence(supporting),
            Fact.collectEvidence(contradicting),
            0),
        item.supportingOmitted(),
        item.contradictingOmitted(),
        item.watermarks().hashCode(),
        item.watermarksOmitted(),
        sources.findFirstAdvance(item.watermarks()),
        Stream.concat(supporting.stream(), contradicting.stream()).map(Fact::hashContent).toList());
  }

  /**
   * A renewal must show the member's state at its time, as a read does, and gives no new authority.
   */
  ShownState toRenewal(@Nullable Chart renewedChart) {
    return new ShownState(
        memberId,
        time,
        "",
        "",
        identityVersion,
        isComplete,
        isPending,
        versions,
        unassessedRuleIds,
        renewedChart,
        chartSummary);
  }

  boolean isPackage() {
    return !packageId.isEmpty();
  }

  Optional<Version> findVersion(Rule rule) {
    return versions.stream().filter(version -> version.rule == rule).findFirst();
  }

  @Override
  public String toString() {
    return "%s of %s at %s"
        .formatted(
            isPackage() ? "Package " + packageId : "Read or renewal",
            memberId,
            Micros.format(time));
  }
}
