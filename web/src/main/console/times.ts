const TIME_PATTERN = /^(\d{4}-\d\d-\d\d)[T ](\d\d:\d\d)(:\d\d(\.\d+)?)? ?(Z|[+-]\d\d:\d\d)?$/;

/** Formats an instant in the browser's time zone, as in `2027-01-08 09:30:00 -06:00`. */
export function formatZonedTime(date: Date): string {
  const offsetMs = -date.getTimezoneOffset() * 60_000;
  const local = new Date(date.getTime() + offsetMs).toISOString().slice(0, 19).replace("T", " ");
  const offset = new Date(Math.abs(offsetMs)).toISOString().slice(11, 16);
  return `${local} ${offsetMs < 0 ? "-" : "+"}${offset}`;
}

/**
 * Converts a typed time to RFC 3339; one without an offset is in the browser's time zone. A date, or
 * a time as `formatZonedTime` writes it, means the `edge` of its day or second, so that a range
 * includes the event that showed it.
 */
export function parseTypedTime(text: string, edge: "start" | "end"): string {
  if (text === "") {
    return "";
  }
  if (/^\d{4}-\d\d-\d\d$/.test(text)) {
    return parseTypedTime(`${text} ${edge === "start" ? "00:00:00" : "23:59:59"}`, edge);
  }
  const [, date, minutes, seconds = "", fraction, offset = ""] = TIME_PATTERN.exec(text) ?? [];
  const instant = new Date(`${date}T${minutes}${seconds}${offset}`);
  if (!date || Number.isNaN(instant.getTime()) || !new Date(date).toISOString().startsWith(date)) {
    throw new Error(`“${text}” is not a time such as ${formatZonedTime(new Date())}`);
  }
  const endsSecond = edge === "end" && seconds !== "" && !text.includes("T");
  return `${instant.toISOString().slice(0, 19)}${fraction ?? (endsSecond ? ".999999" : "")}Z`;
}

export function subtractMillisecond(time: string): string {
  return new Date(Date.parse(time) - 1).toISOString();
}
