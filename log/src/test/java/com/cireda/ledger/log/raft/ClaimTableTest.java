package com.cireda.ledger.log.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.log.Claims;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClaimTableTest {
  private static final long[] NO_KEYS = {};

  private record Grant(long number, Claims claims) {}

  @Test
  void grantsDisjointAndSharedKeysConcurrently() {
    var table = new ClaimTable(1, 10);
    assertThat(table.tryGrant(new Claims(10, new long[] {1}, new long[] {3}))).isPresent();
    for (int count = 0; count < 100; count++) {
      assertThat(table.tryGrant(new Claims(10, NO_KEYS, new long[] {3}))).isPresent();
    }
    assertThat(table.tryGrant(new Claims(10, new long[] {2}, NO_KEYS))).isPresent();
    assertThat(table.tryGrant(new Claims(10, new long[] {3}, NO_KEYS))).isEmpty();
    assertThat(table.tryGrant(new Claims(10, NO_KEYS, new long[] {1}))).isEmpty();
  }

  @Test
  void grantsAKeyAgainOnlyToAReaderOfItsEntry() {
    var table = new ClaimTable(1, 10);
    long[] keys = {1};
    assertThat(table.tryGrant(new Claims(9, keys, NO_KEYS))).as("an earlier term").isEmpty();
    long grant = table.tryGrant(new Claims(10, keys, NO_KEYS)).orElseThrow();
    assertThat(table.tryGrant(new Claims(12, keys, NO_KEYS))).as("still pending").isEmpty();
    table.completeGrant(grant, 12);
    assertThat(table.tryGrant(new Claims(11, keys, NO_KEYS))).isEmpty();
    assertThat(table.tryGrant(new Claims(12, keys, NO_KEYS))).isPresent();
  }

  /** One bucket overflows all the time. Entries are appended in another order than granted. */
  @ParameterizedTest
  @ValueSource(ints = {1, 64})
  void neverAdmitsAnEntryThatMissedAConflictingOne(int bucketCount) {
    var random = new Random(bucketCount);
    long[] allKeys = random.longs(60).toArray();
    var table = new ClaimTable(bucketCount, 0);
    List<Grant> pending = new ArrayList<>();
    List<Claims> appended = new ArrayList<>();
    while (appended.size() < 5000) {
      if (pending.isEmpty() || random.nextBoolean()) {
        var claims =
            new Claims(
                Math.max(0, appended.size() - random.nextInt(12)),
                drawKeys(allKeys, random),
                drawKeys(allKeys, random));
        OptionalLong number = table.tryGrant(claims);
        number.ifPresent(granted -> pending.add(new Grant(granted, claims)));
        continue;
      }
      Grant grant = pending.remove(random.nextInt(pending.size()));
      Claims claims = grant.claims();
      assertThat(appended.subList((int) claims.readIndex(), appended.size()))
          .noneMatch(missed ->
              hasCommonKey(missed.exclusiveKeys(), claims.exclusiveKeys())
                  || hasCommonKey(missed.exclusiveKeys(), claims.sharedKeys())
                  || hasCommonKey(missed.sharedKeys(), claims.exclusiveKeys()));
      appended.add(claims);
      table.completeGrant(grant.number(), appended.size());
    }
  }

  private static long[] drawKeys(long[] allKeys, Random random) {
    return random.ints(random.nextInt(4), 0, allKeys.length).mapToLong(i -> allKeys[i]).toArray();
  }

  private static boolean hasCommonKey(long[] first, long[] second) {
    return Arrays.stream(first).anyMatch(key -> Arrays.stream(second).anyMatch(k -> k == key));
  }
}
