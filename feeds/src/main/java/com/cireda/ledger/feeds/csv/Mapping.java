package com.cireda.ledger.feeds.csv;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * How a source's columns become facts; docs/feeds.md describes the format. In the values of a
 * layout, {@code $NAME} is a column and anything else a constant.
 *
 * @param version raised when the mapping is corrected, so that its facts replace the earlier ones
 * @param dateFormat a {@link DateTimeFormatter} pattern, for dates that are otherwise ambiguous
 * @param systems replacements for the values of a code system column
 * @param layouts a file takes the first layout whose required columns are in its header, unless
 *     another reads more of them
 */
public record Mapping(
    int version,
    @Nullable String dateFormat,
    boolean decimalComma,
    @Nullable Map<String, String> systems,
    List<Layout> layouts) {
  /** Above any revision that is a time. The highest version stays exact in a JSON number. */
  private static final long VERSION_REVISION_COUNT = 100_000_000_000_000L;

  private static final int VERSION_MAX = 90;
  private static final YAMLMapper MAPPER =
      YAMLMapper.builder()
          .enable(DeserializationFeature.ACCEPT_SINGLE_VALUE_AS_ARRAY)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .build();

  public Mapping {
    requireField(layouts, "layouts");
    if (version < 0 || version > VERSION_MAX) {
      throw new IllegalArgumentException("version must be from 1 to " + VERSION_MAX);
    }
    version = Math.max(1, version);
  }

  /** Returns what this version adds to each revision. */
  long getRevisionOffset() {
    return (version - 1) * VERSION_REVISION_COUNT;
  }

  /** Returns a text that changes with every setting that can change a fact of a readable row. */
  public String describeFacts(@Nullable String dateFormatOverride) {
    return Arrays.asList(
            dateFormatOverride != null ? dateFormatOverride : dateFormat,
            decimalComma,
            systems,
            layouts.stream()
                .map(layout -> Arrays.asList(layout.patientId(), layout.recordId(), layout.facts()))
                .toList())
        .toString()
        // Earlier releases stored digests of this text, which had no such settings.
        .replaceAll(
            ", (disposition|directions|prescriber|details|securityLabels)=(null|\\$\\w+\\?)", "")
        .replaceAll(", modifiers=(null|\\[(\\$\\w+\\?(, )?)*])", "");
  }

  /** What a row does to its record, in ascending precedence. */
  public enum RowAction {
    ORIGINAL,
    ADJUSTMENT,
    CANCELLATION
  }

  /**
   * One kind of file.
   *
   * @param lineId distinguishes the rows of a record that has several
   * @param actions for each column, the action that each of its values stands for
   */
  public record Layout(
      String name,
      String patientId,
      @Nullable List<String> recordId,
      @Nullable String lineId,
      @Nullable String revision,
      @Nullable String revisedAt,
      @Nullable Map<String, Map<String, RowAction>> actions,
      @Nullable List<FactColumns> facts,
      @Nullable PatientColumns patient) {
    public Layout {
      requireField(name, "name");
      requireField(patientId, "patientId");
      if (patient == null) {
        requireField(facts, "facts or patient");
      }
      if (facts != null) {
        requireField(recordId, "recordId");
      }
    }

    /** Returns a text that is equal for all spellings of the {@code recordId} columns. */
    public String formatRecordKey() {
      return recordId == null ? "" : recordId.stream().map(Header::toKey).toList().toString();
    }
  }

  /**
   * One fact per row, unless its code is blank. A {@code #} in column names stands for a number.
   *
   * @param perLine whether the fact belongs to the row, not to the record as a whole
   */
  public record FactColumns(
      String type,
      String system,
      String code,
      String validFrom,
      @Nullable String validTo,
      @Nullable String display,
      @Nullable String value,
      @Nullable String unit,
      @Nullable String comparator,
      @Nullable String daysSupply,
      @Nullable String quantity,
      @Nullable String route,
      @Nullable String negated,
      @Nullable String qualifiers,
      @Nullable String disposition,
      @Nullable String directions,
      @Nullable String prescriber,
      @Nullable String details,
      @Nullable String securityLabels,
      @Nullable List<String> modifiers,
      boolean perLine) {
    public FactColumns {
      requireField(type, "type");
      requireField(system, "system");
      requireField(code, "code");
      requireField(validFrom, "validFrom");
    }
  }

  /** Demographics. They can correct the member's only in a layout without facts. */
  public record PatientColumns(
      List<String> name,
      String birthDate,
      @Nullable String sex,
      @Nullable String deceasedAt,
      @Nullable String medicareNumber,
      @Nullable String socialSecurityNumber,
      @Nullable String multipleBirth) {
    public PatientColumns {
      requireField(name, "name");
      requireField(birthDate, "birthDate");
    }
  }

  public static Mapping read(Path file) throws IOException {
    try {
      byte[] text = Files.readAllBytes(file);
      if (!MAPPER.readTree(text).isObject()) {
        throw new IOException(
            "mapping " + file + " must start with a key, a colon and a plain space");
      }
      return MAPPER.readValue(text, Mapping.class);
    } catch (JsonProcessingException e) {
      throw new IOException(
          "mapping "
              + file
              + (e.getLocation() == null ? "" : ", line " + e.getLocation().getLineNr())
              + ": "
              + describeError(e),
          e);
    }
  }

  /** Jackson's own messages name Java classes. */
  private static String describeError(JsonProcessingException error) {
    if (error instanceof UnrecognizedPropertyException unknown) {
      return "unknown key '%s'; expected one of %s"
          .formatted(
              unknown.getPropertyName(),
              unknown.getKnownPropertyIds().stream().map(String::valueOf).sorted().toList());
    }
    if (error instanceof MismatchedInputException mismatch) {
      return mismatch.getPath().stream()
              .map(JsonMappingException.Reference::getFieldName)
              .filter(Objects::nonNull)
              .collect(Collectors.joining("."))
          + " must be "
          + describeType(mismatch.getTargetType());
    }
    return error.getCause() instanceof IllegalArgumentException cause
        ? String.valueOf(cause.getMessage())
        : error.getOriginalMessage();
  }

  private static String describeType(@Nullable Class<?> type) {
    if (type == RowAction.class) {
      return "one of " + Arrays.toString(RowAction.values()).toLowerCase(Locale.ROOT);
    }
    if (type == int.class || type == boolean.class) {
      return type == int.class ? "a whole number" : "true or false";
    }
    return type == String.class ? "a single value" : "a block of keys and values";
  }

  /** Returns the mapping of the RIF files and of files whose columns are the API's fields. */
  public static Mapping readBuiltIn() throws IOException {
    try (InputStream input = Mapping.class.getResourceAsStream("built-in-mapping.yaml")) {
      return MAPPER.readValue(input, Mapping.class);
    }
  }

  private static void requireField(@Nullable Object value, String name) {
    if (value == null) {
      throw new IllegalArgumentException(name + " is required");
    }
  }
}
