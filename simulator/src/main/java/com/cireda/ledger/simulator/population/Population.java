package com.cireda.ledger.simulator.population;

import com.cireda.ledger.client.api.Identifier;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.random.RandomGenerator;

/** Generates any member and its facts on demand, so that neither needs storing. Thread-safe. */
public final class Population {
  private static final String MEMBER_PREFIX = "m-";
  private static final String PATIENT_PREFIX = "P";
  private static final int FACT_INDEX_BITS = 12;
  private static final int MAX_FACTS_PER_MEMBER = 1 << FACT_INDEX_BITS;
  private static final int LARGE_CHART_FACT_COUNT = 30_000;
  private static final int MIN_AGE_DAYS = 66 * 365;
  private static final int MAX_AGE_DAYS = 74 * 365;
  private static final List<SourceKind> ALL_KINDS = List.of(SourceKind.values());
  private static final List<SourceKind> CLINICAL_KINDS =
      List.of(SourceKind.LAB, SourceKind.PHARMACY, SourceKind.CLINIC);
  private static final List<String> GIVEN_NAMES =
      List.of("Ada", "Ben", "Carmen", "Dev", "Elena", "Femi", "Grace", "Hiro", "Ines", "Jon");
  private static final List<String> FAMILY_NAMES =
      List.of("Abara", "Brandt", "Chen", "Diaz", "Evans", "Faruk", "Gill", "Haas", "Ito", "Jung");

  private final PopulationSpec spec;
  private final Instant epoch;
  private final List<Source> sources;
  private final Map<SourceKind, List<Source>> sourcesByKind = new EnumMap<>(SourceKind.class);

  public Population(PopulationSpec spec) {
    this.spec = spec;
    this.epoch = spec.toEpoch();
    this.sources = createSources(spec.size().sourceCount());
    for (SourceKind kind : ALL_KINDS) {
      sourcesByKind.put(kind, sources.stream().filter(source -> source.kind() == kind).toList());
    }
  }

  public PopulationSpec getSpec() {
    return spec;
  }

  public List<Source> getSources() {
    return sources;
  }

  public List<Source> getSources(SourceKind kind) {
    return sourcesByKind.getOrDefault(kind, List.of());
  }

  public int getMemberCount() {
    return spec.size().memberCount();
  }

  public static String formatMemberId(int memberIndex) {
    return MEMBER_PREFIX + memberIndex;
  }

  public Member getMember(int memberIndex) {
    RandomGenerator random = Seeds.createRandom(spec.seed(), "member", memberIndex);
    String name =
        GIVEN_NAMES.get(random.nextInt(GIVEN_NAMES.size()))
            + " "
            + FAMILY_NAMES.get(random.nextInt(FAMILY_NAMES.size()));
    LocalDate birthDate =
        LocalDate.ofInstant(epoch, ZoneOffset.UTC)
            .minusDays(random.nextInt(MIN_AGE_DAYS, MAX_AGE_DAYS));
    return new Member(
        formatMemberId(memberIndex),
        name,
        birthDate.toString(),
        random.nextBoolean() ? "female" : "male",
        getKinds(memberIndex).stream().map(kind -> getIdentifier(memberIndex, kind)).toList());
  }

  public List<Fact> generateFacts(int memberIndex) {
    RandomGenerator random = Seeds.createRandom(spec.seed(), "facts", memberIndex);
    List<Finding> findings = new ArrayList<>();
    List<Profile> profiles = selectProfiles(memberIndex);
    profiles.forEach(profile -> findings.addAll(profile.findings()));
    HistoricalFindings history = null;
    if (hasHistory(memberIndex)) {
      history = new HistoricalFindings(profiles, spec.size().history().years());
      findings.addAll(history.listCurrentFills());
    }
    List<SourceKind> kinds = getKinds(memberIndex);
    int factCount = drawFactCount(memberIndex, random);
    while (findings.size() < factCount) {
      SourceKind kind = kinds.get(random.nextInt(kinds.size()));
      findings.add(
          history == null
              ? RoutineFindings.selectHistorical(kind, random)
              : history.selectFinding(kind, random));
    }
    List<Fact> facts = new ArrayList<>(findings.size());
    for (Finding finding : findings) {
      String recordId =
          facts.size() < MAX_FACTS_PER_MEMBER
              ? Seeds.formatRecordId("h", (long) memberIndex << FACT_INDEX_BITS | facts.size())
              : Seeds.formatRecordId(
                  "l", (long) memberIndex * LARGE_CHART_FACT_COUNT + facts.size());
      Identifier identifier = getIdentifier(memberIndex, finding.concept().kind());
      facts.add(
          varyFinding(finding, memberIndex, random)
              .generateFact(identifier, recordId, epoch, random));
    }
    return facts;
  }

  /** Generates a routine lab result of the epoch's last day for a visited member. */
  public Fact generateRecentResult(int memberIndex, String recordPrefix) {
    RandomGenerator random = Seeds.createRandom(spec.seed(), recordPrefix, memberIndex);
    return varyFinding(RoutineFindings.selectRecent(SourceKind.LAB, random), memberIndex, random)
        .generateFact(
            getIdentifier(memberIndex, SourceKind.LAB),
            Seeds.formatRecordId(recordPrefix, memberIndex),
            epoch,
            random);
  }

  /** Lists the products that a member takes, or none if the member has no years of history. */
  public List<Concept> listDrugs(int memberIndex) {
    if (!hasHistory(memberIndex)) {
      return List.of();
    }
    RandomGenerator random = Seeds.createRandom(spec.seed(), "drugs", memberIndex);
    return new HistoricalFindings(selectProfiles(memberIndex), spec.size().history().years())
        .listDispenses().stream()
            .map(fill -> varyFinding(fill, memberIndex, random).concept())
            .distinct()
            .toList();
  }

  /** Whether the member has at least {@link ChartHistory#longChartFactCount} facts. */
  public boolean hasLongChart(int memberIndex) {
    return hasHistory(memberIndex)
        && Seeds.createRandom(spec.seed(), "longChart", memberIndex).nextDouble()
            < spec.size().history().longChartShare();
  }

  public OptionalInt findMemberIndex(String memberId) {
    return parseIndex(MEMBER_PREFIX, memberId);
  }

  public OptionalInt findMemberIndex(String sourceId, String patientId) {
    OptionalInt memberIndex = parseIndex(PATIENT_PREFIX, patientId);
    if (memberIndex.isPresent()) {
      for (SourceKind kind : getKinds(memberIndex.getAsInt())) {
        if (getSource(memberIndex.getAsInt(), kind).sourceId().equals(sourceId)) {
          return memberIndex;
        }
      }
    }
    return OptionalInt.empty();
  }

  /** A visited member is known to one source of each kind, any other member to two sources. */
  List<SourceKind> getKinds(int memberIndex) {
    return isVisited(memberIndex)
        ? ALL_KINDS
        : List.of(SourceKind.CLAIMS, CLINICAL_KINDS.get(memberIndex % CLINICAL_KINDS.size()));
  }

  static boolean isReportingOnUnvisited(SourceKind kind) {
    return kind == SourceKind.CLAIMS || CLINICAL_KINDS.contains(kind);
  }

  Source getSource(int memberIndex, SourceKind kind) {
    List<Source> candidates = getSources(kind);
    RandomGenerator random = Seeds.createRandom(spec.seed(), kind.getWireName(), memberIndex);
    return candidates.get(random.nextInt(candidates.size()));
  }

  Identifier getIdentifier(int memberIndex, SourceKind kind) {
    return new Identifier(getSource(memberIndex, kind).sourceId(), PATIENT_PREFIX + memberIndex);
  }

  List<Profile> selectProfiles(int memberIndex) {
    if (!isVisited(memberIndex)) {
      return List.of();
    }
    List<Profile> profiles = new ArrayList<>(Profile.ALL);
    RandomGenerator random = Seeds.createRandom(spec.seed(), "profiles", memberIndex);
    Collections.shuffle(profiles, random);
    if (hasHistory(memberIndex)) {
      profiles.remove(Profile.HEART_FAILURE_WEIGHT);
      if (random.nextDouble() < spec.size().history().heartFailureShare()) {
        profiles.addFirst(Profile.HEART_FAILURE_WEIGHT);
      }
    }
    return profiles.subList(0, Math.min(spec.size().profilesPerMember(), profiles.size()));
  }

  Finding varyFinding(Finding finding, int memberIndex, RandomGenerator random) {
    return spec.size().hasVariedCodes()
        ? finding.withConcept(
            VariedCodes.varyConcept(finding.concept(), spec.seed() + memberIndex, random))
        : finding;
  }

  /** Members from this index on are on one device each, and among those that it downloads. */
  int getFirstLargeChartIndex() {
    return spec.size().visitedMemberCount() / 2;
  }

  private boolean isVisited(int memberIndex) {
    return memberIndex < spec.size().visitedMemberCount();
  }

  private boolean hasHistory(int memberIndex) {
    return isVisited(memberIndex) && spec.size().history().years() > 0;
  }

  private int drawFactCount(int memberIndex, RandomGenerator random) {
    int largeChartOffset = memberIndex - getFirstLargeChartIndex();
    if (largeChartOffset >= 0 && largeChartOffset < spec.size().largeChartCount()) {
      return LARGE_CHART_FACT_COUNT;
    }
    double sigma = spec.size().factSkew();
    if (hasLongChart(memberIndex)) {
      double factor = Math.max(1, StrictMath.exp(sigma * random.nextGaussian()));
      return (int)
          Math.min(spec.size().history().longChartFactCount() * factor, LARGE_CHART_FACT_COUNT);
    }
    long visitedFactCount = (long) spec.size().visitedMemberCount() * spec.size().visitedFactMean();
    double mean =
        isVisited(memberIndex)
            ? spec.size().visitedFactMean()
            : (double) (spec.size().factCount() - visitedFactCount)
                / (spec.size().memberCount() - spec.size().visitedMemberCount());
    // StrictMath gives the same population on every machine.
    double count = mean * StrictMath.exp(sigma * random.nextGaussian() - sigma * sigma / 2);
    return (int) Math.min(count + random.nextDouble(), MAX_FACTS_PER_MEMBER);
  }

  private OptionalInt parseIndex(String prefix, String id) {
    if (!id.startsWith(prefix)) {
      return OptionalInt.empty();
    }
    try {
      int index = Integer.parseInt(id, prefix.length(), id.length(), 10);
      boolean isMember =
          index >= 0 && index < spec.size().memberCount() && id.equals(prefix + index);
      return isMember ? OptionalInt.of(index) : OptionalInt.empty();
    } catch (NumberFormatException e) {
      return OptionalInt.empty();
    }
  }

  /** Gives each kind one source and apportions the rest by weight. */
  private static List<Source> createSources(int sourceCount) {
    int[] counts = new int[ALL_KINDS.size()];
    Arrays.fill(counts, 1);
    for (int assigned = counts.length; assigned < sourceCount; assigned++) {
      SourceKind next =
          Collections.min(
              ALL_KINDS,
              Comparator.comparingDouble(
                  kind -> (counts[ALL_KINDS.indexOf(kind)] + 0.5) / kind.getWeight()));
      counts[ALL_KINDS.indexOf(next)]++;
    }
    List<Source> sources = new ArrayList<>();
    for (SourceKind kind : ALL_KINDS) {
      for (int number = 1; number <= counts[ALL_KINDS.indexOf(kind)]; number++) {
        sources.add(new Source(kind.getWireName() + "-" + number, kind));
      }
    }
    return List.copyOf(sources);
  }
}
