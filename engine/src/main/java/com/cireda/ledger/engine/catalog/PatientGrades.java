package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.RowScanner;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Link;
import com.cireda.ledger.model.LinkRule;
import com.cireda.ledger.model.MatchCounts;
import com.cireda.ledger.model.MatchGrade;
import com.cireda.ledger.model.PatientGrade;
import com.google.common.primitives.Bytes;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The unlinked patients by the grade of their best candidate, and each source's counts. */
public final class PatientGrades {
  private final KeyValueReader reader;

  PatientGrades(KeyValueReader reader) {
    this.reader = reader;
  }

  /** Returns the latest grade, or null if the patient is unknown or linked. */
  public @Nullable PatientGrade findGrade(Identifier identifier) {
    byte[] stored = reader.get(Table.PATIENT_GRADES, encodeIdentifier(identifier));
    return stored == null ? null : Messages.parse(PatientGrade.parser(), stored);
  }

  /**
   * Lists the patients that had {@code grade} at {@code asOf}, in key order from {@code first} on,
   * of one source unless {@code sourceId} is empty.
   */
  public List<Identifier> listPatients(
      MatchGrade grade, String sourceId, Identifier first, long asOf, int limit) {
    byte[] from = encodeGradedKey(grade, first);
    byte[] prefix = {(byte) grade.getNumber()};
    byte[] to = Keys.getPrefixEnd(sourceId.isEmpty() ? prefix : Keys.append(prefix, sourceId));
    var patients = new TreeMap<byte[], Identifier>(Arrays::compareUnsigned);
    for (Row row : RowScanner.scanRows(reader, Table.GRADED_PATIENTS, from, to, false)) {
      PatientGrade open = Messages.parse(PatientGrade.parser(), row.value());
      if (open.getSystemTime() <= asOf) {
        patients.put(row.key(), open.getIdentifier());
      }
      if (patients.size() == limit) {
        break;
      }
    }
    // This scan comes second, so that it has the rows that an entry removed during the first.
    Iterable<Row> endedRows =
        RowScanner.scanRows(reader, Table.ENDED_GRADES, Keys.encode(asOf + 1), Keys.LAST, false);
    for (PatientGrade ended : RowScanner.parseRows(PatientGrade.parser(), endedRows)) {
      byte[] key = encodeGradedKey(ended.getGrade(), ended.getIdentifier());
      if (ended.getSystemTime() <= asOf
          && Arrays.compareUnsigned(key, from) >= 0
          && Arrays.compareUnsigned(key, to) < 0) {
        patients.put(key, ended.getIdentifier());
        if (patients.size() > limit) {
          patients.pollLastEntry();
        }
      }
    }
    return List.copyOf(patients.values());
  }

  public MatchCounts getLatestCounts(String sourceId) {
    byte[] stored = reader.get(Table.MATCH_COUNTS, Keys.encode(sourceId));
    return stored == null
        ? MatchCounts.getDefaultInstance()
        : Messages.parse(MatchCounts.parser(), stored);
  }

  public MatchCounts getCounts(String sourceId, long asOf) {
    List<Row> latest =
        reader.scan(
            Table.MATCH_COUNTS, Keys.encode(sourceId, 0), Keys.encode(sourceId, asOf + 1), 1, true);
    return Objects.requireNonNullElse(
        Messages.parseFirst(MatchCounts.parser(), latest), MatchCounts.getDefaultInstance());
  }

  /** Returns the rule of the identifier's first link, unless a user or an enrolment made that. */
  public Optional<LinkRule> findLinkRule(Identifier identifier) {
    return Optional.ofNullable(reader.get(Table.LINK_RULES, encodeIdentifier(identifier)))
        .map(stored -> Messages.parse(LinkRule.parser(), stored));
  }

  /** Collects one entry's changes, with at most one call per patient. */
  final class Editor {
    private final long systemTime;
    private final KeyValueWriter writer;
    private final Map<String, MatchCounts.Builder> countsBySource = new TreeMap<>();

    Editor(long systemTime, KeyValueWriter writer) {
      this.systemTime = systemTime;
      this.writer = writer;
    }

    /** A null grade is that of a patient who is unknown or linked. */
    void replaceGrade(
        Identifier identifier, @Nullable PatientGrade previous, @Nullable MatchGrade next) {
      if (previous != null) {
        addCount(identifier, previous.getGrade(), -1);
        if (previous.getGrade() != MatchGrade.UNMATCHED) {
          byte[] key = encodeGradedKey(previous.getGrade(), identifier);
          writer.delete(Table.GRADED_PATIENTS, key);
          writer.put(
              Table.ENDED_GRADES,
              Bytes.concat(Keys.encode(systemTime), key),
              previous.toBuilder().setIdentifier(identifier).build().toByteArray());
        }
      }
      if (next == null) {
        writer.delete(Table.PATIENT_GRADES, encodeIdentifier(identifier));
        return;
      }
      addCount(identifier, next, 1);
      var grade = PatientGrade.newBuilder().setGrade(next).setSystemTime(systemTime);
      writer.put(Table.PATIENT_GRADES, encodeIdentifier(identifier), grade.build().toByteArray());
      if (next != MatchGrade.UNMATCHED) {
        writer.put(
            Table.GRADED_PATIENTS,
            encodeGradedKey(next, identifier),
            grade.setIdentifier(identifier).build().toByteArray());
      }
    }

    void addAutomaticLink(Link link) {
      MatchCounts.Builder counts = editCounts(link.getIdentifier());
      counts.setAutomaticLinkCount(counts.getAutomaticLinkCount() + 1);
      writer.put(
          Table.LINK_RULES, encodeIdentifier(link.getIdentifier()), link.getRule().toByteArray());
    }

    void writeCounts() {
      countsBySource.forEach((sourceId, counts) -> {
        byte[] value = counts.build().toByteArray();
        writer.put(Table.MATCH_COUNTS, Keys.encode(sourceId), value);
        writer.put(Table.MATCH_COUNTS, Keys.encode(sourceId, systemTime), value);
      });
    }

    private void addCount(Identifier identifier, MatchGrade grade, int delta) {
      MatchCounts.Builder counts = editCounts(identifier);
      counts.setUnlinkedCount(counts.getUnlinkedCount() + delta);
      if (grade == MatchGrade.PROBABLE) {
        counts.setProbableCount(counts.getProbableCount() + delta);
      } else if (grade == MatchGrade.POSSIBLE) {
        counts.setPossibleCount(counts.getPossibleCount() + delta);
      }
    }

    private MatchCounts.Builder editCounts(Identifier identifier) {
      return countsBySource.computeIfAbsent(
          identifier.getSourceId(), sourceId -> getLatestCounts(sourceId).toBuilder());
    }
  }

  private static byte[] encodeIdentifier(Identifier identifier) {
    return Keys.encode(identifier.getSourceId(), identifier.getPatientId());
  }

  private static byte[] encodeGradedKey(MatchGrade grade, Identifier identifier) {
    return Bytes.concat(new byte[] {(byte) grade.getNumber()}, encodeIdentifier(identifier));
  }
}
