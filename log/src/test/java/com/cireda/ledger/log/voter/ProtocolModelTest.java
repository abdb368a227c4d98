package com.cireda.ledger.log.voter;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.log.voter.ProtocolModel.Assumption;
import com.cireda.ledger.log.voter.ProtocolModel.Mutant;
import com.cireda.ledger.testing.KnownIssue;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The system property {@code modelSeedCount} selects a longer run. */
class ProtocolModelTest {
  private static final int SEED_COUNT = Integer.getInteger("modelSeedCount", 200);
  private static final int ACTION_COUNT = 5_000;
  private static final int EPISODE_COUNT = 60;

  /** A schedule in which {@code mutant} loses a committed entry. */
  enum Counterexample {
    OLD_DISK_VOTES(
        Mutant.NO_RECOVERY,
        3,
        3,
        Assumption.A2,
        """
        APPEND A; REPLICATE A B; COMMIT A; ROLL_BACK B; POLL B CC; DECIDE B; CHECK_CAUGHT_UP B;
        START_ELECTION C; REQUEST_VOTE C B; BECOME_LEADER C; REPLICATE C B; COMMIT C
        """),
    LEADER_COUNTS_LOST_ACKNOWLEDGEMENT(
        Mutant.NO_LEADER_REPLY,
        5,
        5,
        Assumption.A2,
        """
        APPEND A; REPLICATE A B; ROLL_BACK B; POLL B CDECDE; DECIDE B; CHECK_CAUGHT_UP B;
        REPLICATE A C; COMMIT A;
        START_ELECTION D; REQUEST_VOTE D BE; BECOME_LEADER D; REPLICATE D BE; COMMIT D
        """),
    REPLY_PREDATES_LEADERS_ROLLBACK(
        Mutant.STALE_REPLIES,
        5,
        5,
        Assumption.A2,
        """
        APPEND A; REPLICATE A B; ROLL_BACK B; POLL B CDECDE; REPLICATE A C; COMMIT A; ROLL_BACK A;
        POLL B AA; DECIDE B; CHECK_CAUGHT_UP B;
        START_ELECTION D; REQUEST_VOTE D BE; BECOME_LEADER D; REPLICATE D BE; COMMIT D
        """),
    VOTER_MISSES_ANNOUNCEMENT(
        Mutant.NO_ANNOUNCEMENT,
        4,
        3,
        Assumption.A2,
        """
        POLL D ABAB; DECIDE D; REPLICATE A D; CHECK_CAUGHT_UP D;
        PLAN_CHANGE A D; START_CHANGE A; REPLICATE A BD; COMMIT A;
        FINISH_CHANGE A; REPLICATE A BD; COMMIT A; WIPE A; ROLL_BACK B;
        POLL B ACAC; DECIDE B; CHECK_CAUGHT_UP B;
        START_ELECTION C; REQUEST_VOTE C B; BECOME_LEADER C; REPLICATE C B; COMMIT C
        """),
    VOTER_MISSES_ADDITION(
        Mutant.IGNORED_ANNOUNCEMENT,
        4,
        3,
        Assumption.CURRENT_MAJORITY,
        """
        POLL D ABAB; DECIDE D; REPLICATE A D; CHECK_CAUGHT_UP D;
        PLAN_CHANGE A D; CONFIRM A BC; REPLICATE A BC; COMMIT A; CONFIRM A BC;
        START_CHANGE A; REPLICATE A BD; COMMIT A;
        FINISH_CHANGE A; REPLICATE A BD; COMMIT A; WIPE A; ROLL_BACK B; POLL B ACAC; DECIDE B;
        START_ELECTION C; REQUEST_VOTE C B; BECOME_LEADER C; REPLICATE C B; COMMIT C
        """),
    EXCLUDED_LEADER_COMMITS(
        Mutant.UNENFORCED_EXCLUSION,
        3,
        3,
        Assumption.A2,
        """
        POLL B C; EXCLUDE B A; POLL C B;
        APPEND A; REPLICATE A B; COMMIT A;
        ROLL_BACK B; POLL B CC; DECIDE B; CHECK_CAUGHT_UP B;
        START_ELECTION C; REQUEST_VOTE C B; BECOME_LEADER C; REPLICATE C B; COMMIT C
        """),
    NEXT_RUN_JOINS_EXCLUDED_LEADER(
        Mutant.NO_INHERITANCE,
        3,
        3,
        Assumption.A2,
        """
        POLL B C; EXCLUDE B A; POLL C B; RESTART B; POLL B CC; DECIDE B;
        APPEND A; REPLICATE A B; COMMIT A;
        ROLL_BACK B; POLL B CC; DECIDE B; CHECK_CAUGHT_UP B;
        START_ELECTION C; REQUEST_VOTE C B; BECOME_LEADER C; REPLICATE C B; COMMIT C
        """),
    WITNESS_LACKS_EARLIER_ENTRY(
        Mutant.NO_LAST_ENTRY,
        3,
        3,
        Assumption.A2,
        """
        APPEND A; REPLICATE A B; COMMIT A;
        POLL B C; EXCLUDE B A; POLL C B;
        ROLL_BACK B; POLL B CC; DECIDE B; CHECK_CAUGHT_UP B;
        START_ELECTION C; REQUEST_VOTE C B; BECOME_LEADER C; REPLICATE C B; COMMIT C
        """),
    WITNESS_MISSES_WITHDRAWAL(
        Mutant.EARLY_RELEASE,
        3,
        3,
        Assumption.A2,
        """
        POLL B C; EXCLUDE B A; POLL C B; END_EXCLUSION B;
        APPEND A; REPLICATE A B; COMMIT A;
        ROLL_BACK B; POLL B CC; DECIDE B; CHECK_CAUGHT_UP B;
        START_ELECTION C; REQUEST_VOTE C B; BECOME_LEADER C; REPLICATE C B; COMMIT C
        """),
    /** RC27 on five voters: E cannot tell this cut from the loss of its witnesses C and D. */
    BOTH_WITNESSES_MISS_WITHDRAWAL(
        Mutant.EARLY_RELEASE,
        5,
        5,
        Assumption.A2,
        """
        POLL E CD; EXCLUDE E AB; POLL C E; POLL D E; END_EXCLUSION E;
        APPEND A; REPLICATE A BE; COMMIT A;
        ROLL_BACK E; POLL E CDCD; DECIDE E; CHECK_CAUGHT_UP E;
        START_ELECTION C; REQUEST_VOTE C DE; BECOME_LEADER C; REPLICATE C DE; COMMIT C
        """),
    LEASE_ENDS_BEFORE_RESTART(
        Mutant.IGNORED_LEASE,
        3,
        3,
        Assumption.A2,
        """
        POLL B C; EXCLUDE_WITH_LEASE B A; POLL C B; END_EXCLUSION B; PASS_HALF_LEASE B AAA;
        APPEND A; REPLICATE A B; COMMIT A;
        ROLL_BACK B; POLL B CC; DECIDE B; CHECK_CAUGHT_UP B;
        START_ELECTION C; REQUEST_VOTE C B; BECOME_LEADER C; REPLICATE C B; COMMIT C
        """),
    RUNS_RECOVER_THROUGH_DIFFERENT_WITNESSES(
        Mutant.OVERLAPPING_EXCLUSIONS,
        3,
        3,
        Assumption.A2,
        """
        POLL B C; EXCLUDE B A; POLL C B; POLL B A; EXCLUDE B C; POLL A B;
        RESTART B; POLL B AA; DECIDE B; APPEND A; REPLICATE A B; COMMIT A;
        ROLL_BACK B; POLL B CC; DECIDE B; CHECK_CAUGHT_UP B;
        START_ELECTION C; REQUEST_VOTE C B; BECOME_LEADER C; REPLICATE C B; COMMIT C
        """),
    CATCHING_UP_VOTER_ELECTS_SHORT_LOG(
        Mutant.VOTE_BELOW_TARGET,
        3,
        3,
        Assumption.A2,
        """
        APPEND A; REPLICATE A B; COMMIT A; ROLL_BACK B; POLL B ACAC; DECIDE B;
        START_ELECTION C; REQUEST_VOTE C B; BECOME_LEADER C; REPLICATE C B; COMMIT C
        """),
    EMPTY_VOTERS_WITH_A_RECORD_CREATE_A_LOG(
        Mutant.CREATION_IGNORES_RECORD,
        3,
        3,
        Assumption.A2,
        """
        SAVE_VOTERS C; WIPE_VOTERS A;
        POLL A BCBC; DECIDE A; POLL B ACAC; DECIDE B; DECIDE B; DECIDE A; CHECK_CAUGHT_UP A;
        START_ELECTION A; REQUEST_VOTE A B; BECOME_LEADER A; REPLICATE A B; COMMIT A
        """),
    EMPTY_VOTERS_CREATE_A_LOG_BEFORE_A_NON_VOTER_REPLIES(
        Mutant.CREATION_IGNORES_NON_VOTERS,
        4,
        3,
        Assumption.WHOLE_VOLUME,
        """
        POLL D A; SAVE_VOTERS D; WIPE_VOTERS A;
        POLL A BCBC; DECIDE A; POLL B ACAC; DECIDE B; DECIDE B; DECIDE A; CHECK_CAUGHT_UP A;
        START_ELECTION A; REQUEST_VOTE A B; BECOME_LEADER A; REPLICATE A B; COMMIT A
        """),
    OLD_DISKS_JOIN_REPLACED_VOTER(
        Mutant.NO_VOTER_RECORD,
        4,
        3,
        Assumption.ONE_COPY,
        """
        POLL D ABAB; DECIDE D; REPLICATE A D; CHECK_CAUGHT_UP D; REPLACE A CD;
        CONFIRM A B; REPLICATE A B; COMMIT A; CONFIRM A B; START_CHANGE A; REPLICATE A BD; COMMIT A;
        FINISH_CHANGE A; REPLICATE A BD; COMMIT A; ROLL_BACK A; ROLL_BACK B;
        POLL B ACAC; DECIDE B; CHECK_CAUGHT_UP B;
        START_ELECTION C; REQUEST_VOTE C B; BECOME_LEADER C; REPLICATE C B; COMMIT C
        """);

    private final Mutant mutant;
    private final int nodeCount;
    private final int voterCount;
    private final Assumption assumption;
    private final String script;

    Counterexample(
        Mutant mutant, int nodeCount, int voterCount, Assumption assumption, String script) {
      this.mutant = mutant;
      this.nodeCount = nodeCount;
      this.voterCount = voterCount;
      this.assumption = assumption;
      this.script = script;
    }

    /** Runs the script without its last {@code seed} commands, modulo their count, then others. */
    ProtocolModel runSchedule(Mutant appliedMutant, long seed, int randomActionCount) {
      var model = new ProtocolModel(nodeCount, voterCount, assumption, appliedMutant);
      var schedule = new ModelSchedule(model, seed);
      List<String> commands = List.of(script.split(";", -1));
      commands.stream()
          .limit(commands.size() - seed % commands.size())
          .forEach(schedule::runCommand);
      schedule.runRandomActions(randomActionCount, nodeCount > voterCount);
      return model;
    }
  }

  @ParameterizedTest
  @EnumSource
  void onlyTheMutantDivergesInItsCounterexample(Counterexample example) {
    assertThat(example.runSchedule(example.mutant, 0, 0).hasDiverged()).isTrue();
    assertThat(example.runSchedule(Mutant.NONE, 0, 0).hasDiverged()).isFalse();
  }

  @ParameterizedTest
  @EnumSource
  void onlyTheMutantDivergesInRandomContinuationsOfItsPrefixes(Counterexample example) {
    assertThat(
            LongStream.range(0, SEED_COUNT)
                .filter(seed -> !example.runSchedule(example.mutant, seed, 0).hasDiverged())
                .anyMatch(seed -> example.runSchedule(example.mutant, seed, 1_000).hasDiverged()))
        .isTrue();
    assertThat(findDivergingSeeds(seed -> example.runSchedule(Mutant.NONE, seed, 1_000))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "3, 3, false, A2",
    "5, 5, false, A2",
    "4, 3, true, CURRENT_MAJORITY",
    "4, 3, true, A2",
    "5, 4, true, A2",
    "6, 5, true, A2",
    "4, 3, true, ONE_COPY"
  })
  void randomSchedulesLoseNoCommittedEntry(
      int nodeCount, int voterCount, boolean changesVoters, Assumption assumption) {
    var committedCount = new LongAdder();
    var changedScheduleCount = new LongAdder();

    List<Long> seeds =
        findDivergingSeeds(seed -> {
          var model = new ProtocolModel(nodeCount, voterCount, assumption, Mutant.NONE);
          new ModelSchedule(model, seed).runRandomActions(ACTION_COUNT, changesVoters);
          committedCount.add(model.getCommitted().index);

          if (!model.getCommitted().voters.equals(model.peers.subList(0, voterCount))) {
            changedScheduleCount.increment();
          }
          return model;
        });

    assertThat(seeds).isEmpty();

    assertThat(committedCount.sum()).isGreaterThan(3L * SEED_COUNT);
    assertThat(changedScheduleCount.sum() > SEED_COUNT / 10).isEqualTo(changesVoters);
  }

  @ParameterizedTest
  @CsvSource({"3, 3", "4, 4", "5, 5", "4, 3", "5, 4", "6, 5"})
  void randomEpisodesWithExclusionsLoseNoCommittedEntry(int nodeCount, int voterCount) {
    var exclusionRecoveryCount = new LongAdder();

    List<Long> seeds =
        findDivergingSeeds(
            SEED_COUNT / 4,
            seed -> {
              ProtocolModel model = runEpisodes(nodeCount, voterCount, Mutant.NONE, seed);
              exclusionRecoveryCount.add(model.getExclusionRecoveryCount());
              return model;
            });

    assertThat(seeds).isEmpty();
    assertThat(exclusionRecoveryCount.sum()).isGreaterThan(SEED_COUNT / 40);
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "UNENFORCED_EXCLUSION",
        "NO_INHERITANCE",
        "NO_LAST_ENTRY",
        "EARLY_RELEASE",
        "IGNORED_LEASE"
      })
  void randomEpisodesFindEachExclusionMutantWithoutAScript(Mutant mutant) {
    assertThat(
            LongStream.range(0, 20_000)
                .anyMatch(seed -> runEpisodes(3, 3, mutant, seed).hasDiverged()))
        .isTrue();
  }

  @ParameterizedTest
  @CsvSource({"4, 3", "5, 3", "5, 4", "6, 5"})
  void powerCutsWithOldDisksLoseACommittedEntryOnlyWithoutTheVoterRecord(
      int nodeCount, int voterCount) {
    assertThat(
            findDivergingSeeds(
                SEED_COUNT / 4,
                seed -> runPowerCuts(nodeCount, voterCount, Mutant.NONE, true, seed)))
        .isEmpty();
    assertThat(
            LongStream.range(0, 2_000)
                .mapToObj(
                    seed -> runPowerCuts(nodeCount, voterCount, Mutant.NO_VOTER_RECORD, true, seed))
                .anyMatch(ProtocolModel::hasDiverged))
        .isTrue();
  }

  @ParameterizedTest
  @CsvSource({"4, 3", "6, 5"})
  void oldVolumesLoseACommittedEntryOnlyWithoutTheWaitForConfiguredNodes(
      int nodeCount, int voterCount) {
    assertThat(
            findDivergingSeeds(
                SEED_COUNT / 4,
                seed -> runVolumeRollbacks(nodeCount, voterCount, Mutant.NONE, seed)))
        .isEmpty();
    assertThat(
            LongStream.range(0, 2_000)
                .mapToObj(seed ->
                    runVolumeRollbacks(nodeCount, voterCount, Mutant.NO_CONFIGURED_WAIT, seed))
                .anyMatch(ProtocolModel::hasDiverged))
        .isTrue();
  }

  @ParameterizedTest
  @CsvSource({"4, 3, false", "4, 3, true", "6, 5, false", "6, 5, true"})
  void voterRecordAwaitsANodeOnlyAfterARollback(int nodeCount, int voterCount, boolean rollsBack) {
    assertThat(
            LongStream.range(0, SEED_COUNT / 4)
                .mapToObj(seed -> runPowerCuts(nodeCount, voterCount, Mutant.NONE, rollsBack, seed))
                .anyMatch(ProtocolModel::hasAwaitedForgottenVoter))
        .isEqualTo(rollsBack);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5})
  void runningMajorityCommitsAfterEachToleratedSequence(int voterCount) {
    assertThat(findLivenessFailure(voterCount, Mutant.NONE)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5})
  void votersCommitAfterAnyFaultsOnceAllHaveReturned(int voterCount) {
    assertThat(
            LongStream.range(0, SEED_COUNT)
                .mapToObj(seed ->
                    createLivenessSchedule(voterCount, Mutant.NONE, seed)
                        .findFailureAfterAllVotersReturn(12))
                .flatMap(Optional::stream)
                .findFirst())
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "3, NO_VOTE_DURING_CATCH_UP",
    "5, NO_VOTE_DURING_CATCH_UP",
    "3, OUTAGE_STARTS_WITH_RUN"
  })
  void toleratedSequencesFindEachLivenessMutant(int voterCount, Mutant mutant) {
    assertThat(findLivenessFailure(voterCount, mutant)).isPresent();
  }

  @Test
  @KnownIssue(value = "RC27", failure = "a commit without the witnesses")
  void majorityCommitsAfterTheLossOfAllWitnesses() {
    assertThat(createLivenessSchedule(5, Mutant.NONE, 0).commitsAfterLossOfAllWitnesses())
        .as("a commit without the witnesses")
        .isTrue();
  }

  @Test
  @KnownIssue(value = "RC28", failure = "a commit after the lease")
  void majorityCommitsAfterASlowRestartEarlyInAnOutage() {
    assertThat(createLivenessSchedule(3, Mutant.NONE, 0).commitsAfterSlowRestart())
        .as("a commit after the lease")
        .isTrue();
  }

  /** Both mutants lose an entry in their {@link Counterexample}. */
  @Test
  void unsafeMutantsEndTheWaitsForAWitnessAndAfterALease() {
    assertThat(createLivenessSchedule(5, Mutant.EARLY_RELEASE, 0).commitsAfterLossOfAllWitnesses())
        .isTrue();
    assertThat(createLivenessSchedule(3, Mutant.IGNORED_LEASE, 0).commitsAfterSlowRestart())
        .isTrue();
  }

  private static Optional<List<String>> findLivenessFailure(int voterCount, Mutant mutant) {
    return LongStream.range(0, SEED_COUNT / 4)
        .mapToObj(seed ->
            createLivenessSchedule(voterCount, mutant, seed).findFailureInToleratedSequences(20))
        .flatMap(Optional::stream)
        .findFirst();
  }

  private static LivenessSchedule createLivenessSchedule(int voterCount, Mutant mutant, long seed) {
    return new LivenessSchedule(
        new ProtocolModel(voterCount, voterCount, Assumption.A2, mutant), seed);
  }

  private static ProtocolModel runPowerCuts(
      int nodeCount, int voterCount, Mutant mutant, boolean rollsBack, long seed) {
    var model = new ProtocolModel(nodeCount, voterCount, Assumption.ONE_COPY, mutant);
    new ModelSchedule(model, seed).runRandomPowerCuts(EPISODE_COUNT / 2, rollsBack, false);
    return model;
  }

  private static ProtocolModel runVolumeRollbacks(
      int nodeCount, int voterCount, Mutant mutant, long seed) {
    var model = new ProtocolModel(nodeCount, voterCount, Assumption.WHOLE_VOLUME, mutant);
    new ModelSchedule(model, seed).runRandomPowerCuts(EPISODE_COUNT / 2, true, true);
    return model;
  }

  private static ProtocolModel runEpisodes(
      int nodeCount, int voterCount, Mutant mutant, long seed) {
    var model = new ProtocolModel(nodeCount, voterCount, Assumption.A2, mutant);
    new ModelSchedule(model, seed).runRandomEpisodes(EPISODE_COUNT, nodeCount > voterCount);
    return model;
  }

  private static List<Long> findDivergingSeeds(LongFunction<ProtocolModel> runSchedule) {
    return findDivergingSeeds(SEED_COUNT, runSchedule);
  }

  private static List<Long> findDivergingSeeds(
      int seedCount, LongFunction<ProtocolModel> runSchedule) {
    return LongStream.range(0, seedCount)
        .filter(seed -> runSchedule.apply(seed).hasDiverged())
        .boxed()
        .toList();
  }
}
