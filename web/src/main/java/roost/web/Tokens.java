package roost.web;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import roost.wire.access.Credential;
import roost.wire.access.Role;
import roost.wire.access.Security;

/**
 * Bearer tokens, written SCOPE.EXPIRY.SIGNATURE.IDENTITY. A credential signs one, so nothing is
 * stored, every node accepts it, and it ends with that credential. RPC accepts no token.
 */
public final class Tokens {
  public static final Duration PAGE_LIFETIME = Duration.ofHours(24);
  private static final long NEVER = 0;
  private static final Pattern FORM =
      Pattern.compile("(metrics|page)\\.(\\d{1,12})\\.\\p{XDigit}{64}\\.(.+)");

  /** What a token opens. Each includes those before it. */
  public enum Scope {
    /** The metrics and the health check, which name no file. It does not expire. */
    METRICS,
    /** Also the names of files, and jobs with their logs. Never a file's bytes. */
    PAGE
  }

  private Tokens() {}

  public static String issue(Credential signer, Scope scope, Instant now) {
    return sign(
        signer, scope, scope == Scope.PAGE ? now.plus(PAGE_LIFETIME).getEpochSecond() : NEVER);
  }

  /** Empty unless the token is good. */
  static Optional<Scope> check(String token, Security security, Instant now) {
    Matcher parts = FORM.matcher(token);
    if (!parts.matches()) {
      return Optional.empty();
    }
    Scope scope = Scope.valueOf(parts.group(1).toUpperCase(Locale.ROOT));
    long expiry = Long.parseLong(parts.group(2));
    return security
        .expected(parts.group(3))
        .filter(signer -> signer.role().covers(Role.ANALYST))
        .map(signer -> sign(signer, scope, expiry).getBytes(UTF_8))
        .filter(expected -> MessageDigest.isEqual(expected, token.getBytes(UTF_8)))
        .filter(_ -> expiry == NEVER || now.getEpochSecond() < expiry)
        .map(_ -> scope);
  }

  /** For a token that is good: the credential with whose rights the page looks at the cluster. */
  static Credential signer(String token, Security security) {
    return security.credential().issue(token.split("\\.", 4)[3]).orElseThrow();
  }

  private static String sign(Credential signer, Scope scope, long expiry) {
    String claim = scope.name().toLowerCase(Locale.ROOT) + "." + expiry;
    String signature = HexFormat.of().formatHex(signer.sign("web", claim.getBytes(UTF_8)));
    return claim + "." + signature + "." + signer.identity();
  }
}
