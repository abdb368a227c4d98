package com.cireda.ledger.simulator.checker.wire;

import com.cireda.ledger.client.compact.ChartItems;
import com.cireda.ledger.client.compact.CompactCodec;
import com.cireda.ledger.protocol.Wire;
import com.google.common.base.CaseFormat;
import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Maps a compact package to the {@link MemberView} that its JSON form parses to. */
final class CompactViews {
  private static final Map<Enum<?>, String> NAMES_BY_CONSTANT = new ConcurrentHashMap<>();

  private CompactViews() {}

  /** Returns the JSON string of a constant of {@code sync.proto}. */
  static String formatConstant(Enum<?> constant) {
    return NAMES_BY_CONSTANT.computeIfAbsent(
        constant, _ -> CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.LOWER_CAMEL, constant.name()));
  }

  static MemberView convertPackage(
      Wire.Manifest manifest, Wire.PackageBundle.Entry entry, boolean includesChart) {
    Wire.Package payload = CompactCodec.parseMessage(Wire.Package.parser(), entry.getPayload());
    Wire.Staleness staleness = manifest.getStalenesses(payload.getStalenessIndex());
    Map<String, Long> watermarks = new HashMap<>();
    BitSet.valueOf(payload.getWatermarkMask().toByteArray()).stream()
        .mapToObj(manifest::getCurrentWatermarks)
        .forEach(item ->
            watermarks.put(item.getSourceId(), item.hasTime() ? item.getTime() : Micros.MIN));
    Wire.Demographics member = payload.getMember();
    return new MemberView(
        payload.getPackageId(),
        manifest.getDeviceId(),
        payload.getMemberId(),
        payload.getIdentityVersion(),
        manifest.getSystemTime(),
        manifest.getExpiresAt(),
        new Demographics(
            member.getName(),
            member.getBirthDate(),
            member.getSex(),
            member.hasDeceasedAt() ? Micros.format(member.getDeceasedAt()) : null),
        watermarks,
        staleness.getStale(),
        staleness.getStaleAt(),
        convertReasons(staleness),
        payload.getCannotAssessList().stream()
            .map(item -> new MemberView.CannotAssess(item.getRuleId(), item.getSourcesList()))
            .toList(),
        IntStream.range(0, payload.getRecommendationsCount())
            .mapToObj(index ->
                convertRecommendation(
                    manifest, payload, index, entry.getVersions(index).getPlain()))
            .toList(),
        includesChart && payload.hasChart()
            ? convertChart(entry.getVersions(payload.getRecommendationsCount()).getPlain())
            : null);
  }

  private static MemberView.Recommendation convertRecommendation(
      Wire.Manifest manifest, Wire.Package payload, int index, ByteString content) {
    Wire.Recommendation item = payload.getRecommendations(index);
    Wire.Version version = CompactCodec.parseMessage(Wire.Version.parser(), content);
    Wire.Staleness staleness = manifest.getStalenesses(item.getStalenessIndex());
    return new MemberView.Recommendation(
        payload.getMemberId() + ":" + item.getRuleId(),
        item.getVersion(),
        version.getRuleVersion(),
        formatConstant(version.getSeverity()),
        formatConstant(item.getDisposition()),
        convertFacts(version.getSupportingList()),
        version.getSupportingOmitted(),
        convertFacts(version.getContradictingList()),
        version.getContradictingOmitted(),
        convertWatermarks(version.getWatermarks()),
        version.getWatermarksOmitted(),
        staleness.getStale(),
        staleness.getStaleAt(),
        convertReasons(staleness));
  }

  private static Map<String, Long> convertWatermarks(Wire.PinnedWatermarks pinned) {
    Map<String, Long> watermarks = new HashMap<>();
    long time = 0;
    for (int index = 0; index < pinned.getSourceIdsCount(); index++) {
      time += pinned.getTimeDeltas(index) * pinned.getUnitMicros();
      watermarks.put(pinned.getSourceIds(index), time);
    }
    pinned.getSilentSourceIdsList().forEach(sourceId -> watermarks.put(sourceId, Micros.MIN));
    return watermarks;
  }

  private static List<MemberView.StaleReason> convertReasons(Wire.Staleness staleness) {
    return staleness.getStaleReasonsList().stream()
        .map(item ->
            new MemberView.StaleReason(
                formatConstant(item.getReason()), item.hasSourceId() ? item.getSourceId() : null))
        .toList();
  }

  private static Map<String, MemberView.ChartSection> convertChart(ByteString content) {
    Wire.Chart chart = CompactCodec.parseMessage(Wire.Chart.parser(), content);
    var items = new ChartItems(chart);
    Map<String, MemberView.ChartSection> sections = new HashMap<>();
    for (Wire.Chart.Section section : chart.getSectionsList()) {
      sections.put(
          MemberView.SECTION_NAMES.get(sections.size()),
          new MemberView.ChartSection(
              convertFacts(items.readItems(section)), section.getOmittedCount()));
    }
    return sections;
  }

  private static List<Observation> convertFacts(List<Wire.Fact> facts) {
    return facts.stream().map(CompactViews::convertFact).toList();
  }

  private static Observation convertFact(Wire.Fact fact) {
    return new Observation(
        fact.getSourceId(),
        fact.getPatientId(),
        fact.getRecordId(),
        fact.getRevision(),
        formatConstant(fact.getStatus()),
        fact.hasType() ? formatConstant(fact.getType()) : null,
        fact.getSystem(),
        fact.getCode(),
        switch (fact.getValueCase()) {
          case VALUE_NUMBER -> fact.getValueNumber();
          case VALUE_TEXT -> fact.getValueText();
          case VALUE_NOT_SET -> null;
        },
        fact.getUnit(),
        fact.hasComparator() ? fact.getComparator() : null,
        switch (fact.getValidFromCase()) {
          case VALID_FROM_TIME -> Micros.format(fact.getValidFromTime());
          case VALID_FROM_DATE -> fact.getValidFromDate();
          case VALIDFROM_NOT_SET -> null;
        },
        switch (fact.getValidToCase()) {
          case VALID_TO_TIME -> Micros.format(fact.getValidToTime());
          case VALID_TO_DATE -> fact.getValidToDate();
          case VALIDTO_NOT_SET -> null;
        },
        fact.hasDaysSupply() ? fact.getDaysSupply() : null,
        fact.getNegated(),
        fact.getQualifiersList(),
        fact.getAuthor(),
        fact.getSystemTime());
  }
}
