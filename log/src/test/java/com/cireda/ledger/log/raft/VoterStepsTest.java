package com.cireda.ledger.log.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.io.rpc.Peer;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VoterStepsTest {
  /** The leader is {@code a}. */
  @ParameterizedTest
  @CsvSource({
    "abc,   def,   ab,    abcd abd abde ade adef def",
    "abc,   abcde, abc,   abcd abcde",
    "abc,   abdef, ab,    abcd abd abde abdef",
    "abcde, abcfg, abc,   abce abcef abcf abcfg",
    "abcde, abcdf, abcde, abcdef abcdf",
    "abcde, abc,   abcd,  abcd abc",
    "abcd,  abce,  abcd,  abce",
    "ab,    acd,   ab,    abc abcd acd",
    "abc,   cba,   a,     cba"
  })
  void replacesUnreachableVotersFirstAndTheLeaderLast(
      String current, String target, String reachable, String expectedSteps) {
    assertThat(planSteps(current, target, reachable))
        .map(step -> step.voters().stream().map(Peer::nodeId).collect(Collectors.joining()))
        .containsExactly(expectedSteps.split(" ", -1));
  }

  @ParameterizedTest
  @CsvSource({
    "abc,   abcd,   abc,  true",
    "abc,   abcd,   abd,  false",
    "abc,   abd,    ab,   true",
    "abc,   acd,    abd,  false",
    "abcde, abcdef, abcd, true",
    "abcde, abcdef, abcf, false",
    "abcde, abcfg,  abc,  true"
  })
  void informedVotersMustBeAMajorityOfTheResultingVoters(
      String current, String target, String informed, boolean expected) {
    assertThat(
            planSteps(current, target, informed).stream()
                .allMatch(step -> step.isSufficientlyAnnounced(createIds(informed))))
        .isEqualTo(expected);
  }

  private static List<VoterSteps.Step> planSteps(String current, String target, String reachable) {
    return VoterSteps.planSteps(
        createPeers(current), createPeers(target), "a", createIds(reachable));
  }

  private static Set<String> createIds(String nodeIds) {
    return nodeIds.chars().mapToObj(Character::toString).collect(Collectors.toSet());
  }

  private static List<Peer> createPeers(String nodeIds) {
    return nodeIds.chars().mapToObj(id -> new Peer(Character.toString(id), "host", id)).toList();
  }
}
