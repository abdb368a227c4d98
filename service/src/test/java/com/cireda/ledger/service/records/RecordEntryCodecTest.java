package com.cireda.ledger.service.records;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.model.RecordInstance;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RecordEntryCodecTest {
  private static final List<String> PATIENT_IDS = List.of("", "P1", "Ünal 7");
  private static final List<Long> REVISIONS = List.of(0L, 1L, 300L, Long.MAX_VALUE);

  @Test
  void bothFormsOfAnyEntryDecodeToIt() {
    var random = new Random(1);
    for (int count = 0; count < 5000; count++) {
      RecordHolders entry = generateEntry(random);

      assertThat(RecordEntryCodec.decodeEntry(RecordEntryCodec.encodeEntry(entry).toByteArray()))
          .isEqualTo(entry);
      assertThat(RecordEntryCodec.decodeEntry(entry.toByteArray())).isEqualTo(entry);
    }
  }

  @Test
  void aFirstClaimStoresItsPatientOnce() {
    RecordHolders.Builder entry = RecordHolders.newBuilder();
    entry.addHoldersBuilder().setPatientId("P1").setHighestRevision(1);
    assertThat(RecordEntryCodec.encodeEntry(entry.build()).size()).isEqualTo(4);

    entry.addInstancesBuilder().setPatientId("P1").setSentAt(1).setContentDigest(-5);
    assertThat(RecordEntryCodec.encodeEntry(entry.build()).size()).isEqualTo(8);
  }

  private static RecordHolders generateEntry(Random random) {
    RecordHolders.Builder entry =
        RecordHolders.newBuilder().setHasFutureVersion(random.nextInt(8) == 0);
    for (int count = random.nextInt(3); count > 0; count--) {
      entry
          .addHoldersBuilder()
          .setPatientId(selectItem(PATIENT_IDS, random))
          .setHighestRevision(selectItem(REVISIONS, random));
    }
    for (int count = random.nextInt(3); count > 0; count--) {
      RecordInstance.Builder instance =
          entry
              .addInstancesBuilder()
              .setRoleValue(random.nextInt(4))
              .setPatientId(selectItem(PATIENT_IDS, random))
              .setSentAt(selectItem(REVISIONS, random))
              .setContentDigest(random.nextInt());
      if (random.nextInt(4) == 0) {
        instance.setTime(0);
      }
    }
    return entry.build();
  }

  private static <T> T selectItem(List<T> items, Random random) {
    return items.get(random.nextInt(items.size()));
  }
}
