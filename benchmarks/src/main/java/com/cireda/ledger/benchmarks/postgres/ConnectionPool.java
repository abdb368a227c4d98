package com.cireda.ledger.benchmarks.postgres;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;

/** A fixed number of connections to the primary, acquired in order of arrival. */
final class ConnectionPool implements AutoCloseable {
  interface Work {
    void run(Connection connection) throws SQLException;
  }

  private final BlockingQueue<Connection> idleConnections;

  ConnectionPool(PostgresCluster cluster, int size) throws SQLException {
    idleConnections = new ArrayBlockingQueue<>(size, true);
    for (int index = 0; index < size; index++) {
      idleConnections.add(cluster.openConnection(0));
    }
  }

  void runWithConnection(Work work) throws IOException, InterruptedException {
    Connection connection = idleConnections.take();
    try {
      work.run(connection);
    } catch (SQLException e) {
      throw new IOException(e);
    } finally {
      idleConnections.add(connection);
    }
  }

  @Override
  public void close() throws SQLException {
    for (Connection connection : idleConnections) {
      connection.close();
    }
  }
}
