package com.cireda.ledger.simulator.population;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.random.RandomGenerator;

/**
 * An unbounded sequence of feed batches about a population. A batch is a pure function of its
 * index, so threads and processes can share a stream without coordination.
 */
public final class RowStream {
  /** Batches this many indexes apart share a source, so one can revise another's rows. */
  private static final int SOURCE_PERIOD = 64;

  private static final int MAX_MEMBER_DRAWS = 1000;

  /** Each large chart gets two of 20,000 rows, if its source sends them. */
  private static final double LARGE_CHART_ROW_SHARE = 1e-4;

  private final Population population;
  private final String name;
  private final RowMix mix;
  private final int batchRowCount;

  /**
   * The rows of one request.
   *
   * @param changedMemberIndex a member whose recommendations these rows change, if there is one
   */
  public record Batch(String sourceId, List<Fact> rows, OptionalInt changedMemberIndex) {}

  /** A source, and a visited member who is known to it. */
  private record Origin(Source source, int knownMemberIndex) {}

  /** Creates the stream {@code name}, which must be unique per cluster: it prefixes record ids. */
  public RowStream(Population population, String name, RowMix mix, int batchRowCount) {
    this.population = population;
    this.name = name;
    this.mix = mix;
    this.batchRowCount = batchRowCount;
  }

  public Batch generateBatch(long batchIndex) {
    Origin origin = selectOrigin(batchIndex);
    RandomGenerator random = createRandom("batch", batchIndex);
    List<Fact> rows = new ArrayList<>(batchRowCount);
    OptionalInt changedMemberIndex = OptionalInt.empty();
    for (int rowIndex = 0; rowIndex < batchRowCount; rowIndex++) {
      long rowNumber = batchIndex * batchRowCount + rowIndex;
      double draw = random.nextDouble();
      if ((draw -= mix.correctionShare()) < 0) {
        rows.add(generateEarlierRow(origin, batchIndex, random).toCorrection());
      } else if ((draw -= mix.retractionShare()) < 0) {
        rows.add(generateEarlierRow(origin, batchIndex, random).toRetraction());
      } else if (draw - mix.duplicateShare() < 0) {
        rows.add(generateEarlierRow(origin, batchIndex, random));
      } else {
        Row row = generateRow(origin, rowNumber);
        rows.add(row.fact());
        if (row.isChanging()) {
          changedMemberIndex = OptionalInt.of(row.memberIndex());
        }
      }
    }
    return new Batch(origin.source().sourceId(), rows, changedMemberIndex);
  }

  private record Row(Fact fact, int memberIndex, boolean isChanging) {}

  private Origin selectOrigin(long batchIndex) {
    int slot = (int) (batchIndex % SOURCE_PERIOD);
    int memberIndex =
        createRandom("source", slot).nextInt(population.getSpec().size().visitedMemberCount());
    SourceKind kind = mix.kinds().get(slot % mix.kinds().size());
    return new Origin(population.getSource(memberIndex, kind), memberIndex);
  }

  /** The selected position may itself hold a revision; then the original is never delivered. */
  private Fact generateEarlierRow(Origin origin, long batchIndex, RandomGenerator random) {
    long earlierIndex =
        batchIndex - SOURCE_PERIOD * random.nextLong(batchIndex / SOURCE_PERIOD + 1);
    return generateRow(origin, earlierIndex * batchRowCount + random.nextInt(batchRowCount)).fact();
  }

  private Row generateRow(Origin origin, long rowNumber) {
    RandomGenerator random = createRandom("row", rowNumber);
    SourceKind kind = origin.source().kind();
    int memberIndex =
        selectMember(
            origin,
            mix.rowsPerMember() == 1
                ? random
                : createRandom("member", rowNumber / mix.rowsPerMember()));
    double originalShare = 1 - mix.correctionShare() - mix.retractionShare() - mix.duplicateShare();
    List<Finding> changes =
        random.nextDouble() * originalShare < mix.changingShare()
            ? listChanges(memberIndex, kind)
            : List.of();
    Finding finding =
        changes.isEmpty()
            ? RoutineFindings.selectRecent(kind, random)
            : changes.get(random.nextInt(changes.size()));
    Fact fact =
        population
            .varyFinding(finding, memberIndex, random)
            .generateFact(
                population.getIdentifier(memberIndex, kind),
                Seeds.formatRecordId(name + "-", rowNumber),
                population.getSpec().toEpoch(),
                random);
    return new Row(fact, memberIndex, !changes.isEmpty());
  }

  private List<Finding> listChanges(int memberIndex, SourceKind kind) {
    List<Finding> changes =
        population.selectProfiles(memberIndex).stream()
            .flatMap(profile -> profile.changes().stream())
            .filter(finding -> finding.concept().kind() == kind)
            .toList();
    return changes.isEmpty() && kind == SourceKind.CLAIMS
        ? List.of(Profile.DIABETES_CLAIM)
        : changes;
  }

  /** Samples members until one is known to the source. */
  private int selectMember(Origin origin, RandomGenerator random) {
    PopulationSpec spec = population.getSpec();
    SourceKind kind = origin.source().kind();
    boolean isVisited =
        random.nextDouble() < mix.visitedShare() || !Population.isReportingOnUnvisited(kind);
    int largeChartCount = spec.size().largeChartCount();
    boolean isLarge =
        largeChartCount > 0 && random.nextDouble() < largeChartCount * LARGE_CHART_ROW_SHARE;
    for (int drawCount = 0; drawCount < MAX_MEMBER_DRAWS; drawCount++) {
      int memberIndex =
          isLarge
              ? population.getFirstLargeChartIndex() + random.nextInt(largeChartCount)
              : isVisited
                  ? random.nextInt(spec.size().visitedMemberCount())
                  : random.nextInt(spec.size().visitedMemberCount(), spec.size().memberCount());
      if (population.getKinds(memberIndex).contains(kind)
          && population.getSource(memberIndex, kind).equals(origin.source())) {
        return memberIndex;
      }
    }
    return origin.knownMemberIndex();
  }

  private RandomGenerator createRandom(String purpose, long index) {
    return Seeds.createRandom(population.getSpec().seed() + name.hashCode(), purpose, index);
  }
}
