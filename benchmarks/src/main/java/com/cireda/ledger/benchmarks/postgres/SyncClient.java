package com.cireda.ledger.benchmarks.postgres;

import java.sql.Array;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** Issues syncs from the simulator's roster of devices, and checks each reply. Thread-safe. */
interface SyncClient {
  int CURRENT_VERSION = 1;
  double SUPERSEDED_SHARE = 0.1;
  short APPLIED = 0;
  short SUPERSEDED = 1;
  int KIND_COUNT = 3;

  void syncNextDevice(Connection connection) throws SQLException;

  /** Counts the actions of all syncs so far. */
  long countActions();

  /** Draws the versions that {@code count} decisions cite. */
  static int[] drawVersions(int count, RandomGenerator random) {
    return random
        .doubles(count)
        .mapToInt(draw -> CURRENT_VERSION - (draw < SUPERSEDED_SHARE ? 1 : 0))
        .toArray();
  }

  /** Returns the statement that calls the function {@code sync} with {@code arguments}. */
  static PreparedStatement prepareCall(Connection connection, List<Object> arguments)
      throws SQLException {
    PreparedStatement statement =
        connection.prepareStatement(
            "select * from sync("
                + String.join(", ", Collections.nCopies(arguments.size(), "?"))
                + ")");
    for (int index = 0; index < arguments.size(); index++) {
      statement.setObject(index + 1, arguments.get(index));
    }
    return statement;
  }

  static void checkVerdicts(int deviceIndex, Array verdicts, int[] versions) throws SQLException {
    Short[] expected =
        Arrays.stream(versions)
            .mapToObj(version -> version == CURRENT_VERSION ? APPLIED : SUPERSEDED)
            .toArray(Short[]::new);
    if (!Arrays.equals((Short[]) verdicts.getArray(), expected)) {
      throw new IllegalStateException("device " + deviceIndex + " received a wrong verdict");
    }
  }
}
