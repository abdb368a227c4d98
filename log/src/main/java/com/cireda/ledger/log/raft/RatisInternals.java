package com.cireda.ledger.log.raft;

import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.AwaitToRun;
import org.apache.ratis.util.LifeCycle;

/** The operations that Ratis 3.3 keeps private. */
final class RatisInternals {
  private static final Method IS_RUNNING = getMethod("LeaderStateImpl", "isRunning");
  private static final Method UPDATE_COMMIT = getMethod("LeaderStateImpl", "updateCommit");
  private static final Method GET_TRANSFER = getMethod("RaftServerImpl", "getTransferLeadership");
  private static final Method ON_APPEND_REPLY =
      getMethod("TransferLeadership", "onFollowerAppendEntriesReply", FollowerInfo.class);

  private RatisInternals() {}

  /**
   * Does the work of {@link LeaderState#onFollowerSuccessAppendEntries} on the calling thread,
   * under the lock and the check of the leader's event thread. That saves a hand-off to it, and one
   * back for the commit notice. Returns false during a change of voters, whose steps must stay on
   * that thread.
   */
  static boolean tryCommitInline(
      RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
    try {
      synchronized (division) {
        if (!(boolean) IS_RUNNING.invoke(leader)
            || leader.isFollowerBootstrapping(follower)
            || division.getRaftConf().getLogEntryIndex()
                > division.getRaftLog().getLastCommittedIndex()) {
          return false;
        }
        UPDATE_COMMIT.invoke(leader);
      }
      ON_APPEND_REPLY.invoke(GET_TRANSFER.invoke(division), follower);
      return true;
    } catch (InvocationTargetException _) {
      // The event thread repeats the update, and its failure ends the session.
      return false;
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot call a method of Ratis", e);
    }
  }

  /** Makes a follower stand for election now, instead of when its timer next expires. */
  static void startElection(RaftServer.Division division, boolean skipPreVote) {
    try {
      Method method = division.getClass().getDeclaredMethod("changeToCandidate", boolean.class);
      method.setAccessible(true);
      synchronized (division) {
        if (division.getInfo().isFollower()
            && division.getInfo().getLifeCycleState() == LifeCycle.State.RUNNING) {
          method.invoke(division, skipPreVote);
        }
      }
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot start an election", e);
    }
  }

  /**
   * Makes a follower complete each append on the thread that synced it, and each heartbeat on the
   * one that received it, instead of waking a third thread. Ratis's other tasks block, and stay on
   * its executor.
   */
  static void completeAppendsInline(RaftServer.Division division, RaftInbox inbox) {

    try {
      Field field = getField(division, "serverExecutor");
      ((ExecutorService) field.get(division)).shutdown();
      field.set(
          division,
          new ThreadPoolExecutor(
              1,
              1,
              0,
              TimeUnit.SECONDS,
              new LinkedBlockingQueue<>(),
              Thread.ofPlatform().name("log-server").daemon().factory()) {
            @Override
            public void execute(Runnable task) {
              if (Thread.holdsLock(inbox)
                  || Thread.currentThread().getName().contains("SegmentedRaftLogWorker")) {
                task.run();
              } else {
                super.execute(task);
              }
            }
          });
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of Ratis lacks an expected field", e);
    }
  }

  /**
   * Returns the thread of the server's current role if an exception has ended it. Ratis only logs
   * that, and then stays a candidate that never stands or a leader that never commits.
   */
  static Optional<Thread> findTerminatedRoleThread(RaftServer.Division division) {
    if (readTerminatedRoleThread(division).isEmpty()) {
      return Optional.empty();
    }
    // A change of role, which also ends the thread, holds this lock.
    synchronized (division) {
      return readTerminatedRoleThread(division);
    }
  }

  private static Optional<Thread> readTerminatedRoleThread(RaftServer.Division division) {
    List<String> path =
        switch (division.getInfo().getCurrentRole()) {
          case LEADER -> List.of("role", "leaderState", "processor");
          case CANDIDATE -> List.of("role", "leaderElection", "daemon");
          default -> List.of("role", "followerState");
        };
    try {
      Object value = division;
      for (String name : path) {
        value = getField(value, name).get(value);
        value = value instanceof AtomicReference<?> reference ? reference.get() : value;
        if (value == null) {
          return Optional.empty();
        }
      }
      return Optional.of((Thread) value)
          .filter(thread -> thread.getState() == Thread.State.TERMINATED);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of Ratis lacks an expected field", e);
    }
  }

  /** Works around two defects in closing a log. */
  static void prepareForClose(RaftLog log) {
    try {
      // Ratis joins this thread while holding the write lock, for which the thread may be waiting.
      ((AwaitToRun) getField(log, "cacheEviction").get(log)).close();
      // Ratis frees this buffer after three seconds, even if a stalled worker will still write to
      // it. It gets a substitute to free, and the garbage collector frees the original.
      Object worker = getField(log, "fileLogWorker").get(log);
      getField(worker, "writeBuffer").set(worker, ByteBuffer.allocateDirect(1));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of Ratis lacks an expected field", e);
    }
  }

  private static Method getMethod(String className, String name, Class<?>... parameterTypes) {
    try {
      Method method =
          Class.forName("org.apache.ratis.server.impl." + className)
              .getDeclaredMethod(name, parameterTypes);
      method.setAccessible(true);
      return method;
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of Ratis lacks " + className + "." + name, e);
    }
  }

  private static Field getField(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
