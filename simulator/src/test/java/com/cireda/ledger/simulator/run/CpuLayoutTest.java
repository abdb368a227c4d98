package com.cireda.ledger.simulator.run;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CpuLayoutTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          0-13;        0;  4; 12,13
          18-29,40-41; 18; 4; 40,41
          0-15;        2;  4; 14,15
          0-12;        0;  0;
          0-5,8-31;    0;  0;
          18-31;       0;  0;
          3;           3;  0;
          """)
  void nodesAndWorkersArePinnedOnlyToAllowedCpus(
      String allowedCpus, int firstCpu, int expectedCpusPerNode, String expectedLoadCpus) {
    assertThat(CpuLayout.divideCpus(CpuLayout.parseCpuList(allowedCpus), firstCpu, 4, 3))
        .isEqualTo(new CpuLayout(firstCpu, expectedCpusPerNode, expectedLoadCpus));
  }
}
