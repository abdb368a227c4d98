const TIME_PATTERN = /^(\d{4}-\d\d-\d\d)(?:[T ](\d\d:\d\d)(:\d\d(\.\d+)?)? ?(Z|[+-]\d\d:\d\d)?)?$/;

/** Formats an instant in the browser's time zone, as in `2027-01-08 09:30:00 -06:00`. */
export function formatZonedTime(date: Date): string {
  const offsetMs = -date.getTimezoneOffset() * 60_000;
  const local = new Date(date.getTime() + offsetMs).toISOString().slice(0, 19).replace("T", " ");
  const offset = new Date(Math.abs(offsetMs)).toISOString().slice(11, 16);
  return `${local} ${offsetMs < 0 ? "-" : "+"}${offset}`;
}

/**
 * Converts a typed time to RFC 3339; one without an offset is in the browser's time zone. A time as
 * `formatZonedTime` writes it means the end of its second, so it includes the event that showed it.
 */
export function parseTypedTime(text: string): string {
  if (text === "") {
    return "";
  }
  const [, date, minutes = "00:00", seconds = "", fraction, offset = ""] =
    TIME_PATTERN.exec(text) ?? [];
  const instant = new Date(`${date}T${minutes}${seconds}${offset}`);
  if (!date || Number.isNaN(instant.getTime()) || !new Date(date).toISOString().startsWith(date)) {
    throw new Error(`“${text}” is not a time such as ${formatZonedTime(new Date())}`);
  }
  const isDisplayed = seconds !== "" && !text.includes("T");
  return `${instant.toISOString().slice(0, 19)}${fraction ?? (isDisplayed ? ".999999" : "")}Z`;
}
