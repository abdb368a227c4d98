package com.cireda.ledger.simulator.checker;

import com.cireda.ledger.simulator.checker.rules.Conclusion;
import com.cireda.ledger.simulator.checker.rules.Rule;
import com.cireda.ledger.simulator.checker.wire.BinaryReader;
import com.cireda.ledger.simulator.checker.wire.BinaryWriter;
import com.cireda.ledger.simulator.checker.wire.Evidence;
import com.cireda.ledger.simulator.checker.wire.Json;
import com.cireda.ledger.simulator.checker.wire.MemberView;
import com.cireda.ledger.simulator.checker.wire.Micros;
import com.cireda.ledger.simulator.checker.wire.PackageSummary;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a package or a recommendations reply showed, reduced to what the replay of its member needs.
 *
 * @param packageId empty for a read, as is {@code deviceId}
 * @param isComplete false for the summary of a package, which has version numbers only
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
    List<String> unassessedRuleIds) {

  /** One recommendation; {@code content} is absent from a summary. */
  record Version(Rule rule, int number, @Nullable Content content) {
    @Override
    public String toString() {
      return "v" + number + (content == null ? "" : " " + content.conclusion);
    }
  }

  record Content(
      Conclusion conclusion,
      int supportingOmitted,
      int contradictingOmitted,
      int watermarksHash,
      String disposition) {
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

  static ShownState ofPackage(MemberView view, String deviceId) {
    return create(view, view.memberId(), view.systemTime(), view.packageId(), deviceId);
  }

  static ShownState ofSummary(PackageSummary summary, String deviceId) {
    return createSummary(
        summary.memberId(),
        summary.systemTime(),
        summary.packageId(),
        deviceId,
        summary.identityVersion(),
        summary.versions().stream()
            .map(item ->
                new Version(
                    Rule.parseRecommendationId(item.recommendationId()), item.version(), null))
            .toList());
  }

  private static ShownState createSummary(
      String memberId,
      long time,
      String packageId,
      String deviceId,
      int identityVersion,
      List<Version> versions) {
    return new ShownState(
        memberId, time, packageId, deviceId, identityVersion, false, false, versions, List.of());
  }

  void writeTo(BinaryWriter output) {
    if (isComplete) {
      output.writeNumber(1).writeBytes(Json.encode(this));
    } else {
      output
          .writeNumber(0)
          .writeString(memberId)
          .writeNumber(time)
          .writeString(packageId)
          .writeString(deviceId)
          .writeNumber(identityVersion)
          .writeList(
              versions,
              (version, _) -> output.writeString(version.rule.name()).writeNumber(version.number));
    }
  }

  static ShownState readFrom(BinaryReader input) {
    return input.readInt() == 1
        ? Json.parse(input.readBytes(), ShownState.class)
        : createSummary(
            input.readString(),
            input.readLong(),
            input.readString(),
            input.readString(),
            input.readInt(),
            input.readList(
                _ -> new Version(Rule.valueOf(input.readString()), input.readInt(), null)));
  }

  static ShownState ofRead(MemberView view, String memberId, long time) {
    return create(view, memberId, time, "", "");
  }

  private static ShownState create(
      MemberView view, String memberId, long time, String packageId, String deviceId) {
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
                    toContent(item)))
            .toList(),
        view.cannotAssess().stream().map(MemberView.CannotAssess::ruleId).toList());
  }

  private static Content toContent(MemberView.Recommendation item) {
    return new Content(
        new Conclusion(
            item.severity(), Set.copyOf(item.supporting()), Set.copyOf(item.contradicting()), 0),
        item.supportingOmitted(),
        item.contradictingOmitted(),
        item.watermarks().hashCode(),
        item.disposition());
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
        .formatted(isPackage() ? "Package " + packageId : "Read", memberId, Micros.format(time));
  }
}
