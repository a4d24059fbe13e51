package roost.cli.jobs;

import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the time by which a job should have ended. */
final class Deadline {
  private static final Pattern SPAN = Pattern.compile("(\\d{1,6})([smh])");

  private Deadline() {}

  static long millisOf(String text) {
    return parse(text, ZonedDateTime.now(ZoneId.systemDefault())).toInstant().toEpochMilli();
  }

  /** A time of day is the next one that comes. Times without an offset are local. */
  static ZonedDateTime parse(String text, ZonedDateTime now) {
    Matcher span = SPAN.matcher(text);
    if (span.matches()) {
      ChronoUnit unit =
          switch (span.group(2)) {
            case "s" -> ChronoUnit.SECONDS;
            case "m" -> ChronoUnit.MINUTES;
            default -> ChronoUnit.HOURS;
          };
      return now.plus(Long.parseLong(span.group(1)), unit);
    }
    try {
      if (!text.contains("-")) {
        LocalTime time = LocalTime.parse(text, DateTimeFormatter.ofPattern("H:mm[:ss]"));
        return now.with(time).isAfter(now) ? now.with(time) : now.plusDays(1).with(time);
      }
      var moment =
          DateTimeFormatter.ISO_DATE_TIME.parseBest(
              text.replace(' ', 'T'), ZonedDateTime::from, LocalDateTime::from);
      return moment instanceof LocalDateTime local
          ? local.atZone(now.getZone())
          : ZonedDateTime.from(moment);
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(
          "--deadline takes a time such as 06:30, 2030-01-31T06:30 or 90m, not " + text, e);
    }
  }
}
