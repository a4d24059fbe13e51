import module java.base;

/**
 * Threads that put objects to any S3 endpoint over plain HTTP, and then get and compare them all.
 *
 * <p>{@code FOLDER THREADS BYTES OBJECTS} prints both rates. The endpoint and the keys are those of
 * {@code roost s3 env --write}, and the bucket is {@code roost}. It speaks HTTP itself, so that the
 * client costs little beside the servers.
 */
final class S3Load {
  private static final URI ENDPOINT = URI.create(System.getenv("AWS_ENDPOINT_URL"));
  private static final String SIGNED = "host;x-amz-content-sha256;x-amz-date";
  private static final int STAMP_BYTES = 8;

  public static void main(String[] args) throws Exception {
    int threads = Integer.parseInt(args[1]);
    byte[] content = new byte[Integer.parseInt(args[2])];
    int objects = Integer.parseInt(args[3]);
    new SplittableRandom().nextBytes(content);
    for (String method : List.of("PUT", "GET")) {
      AtomicInteger next = new AtomicInteger();
      Callable<Boolean> loop =
          () -> {
            try (Socket socket = new Socket(ENDPOINT.getHost(), ENDPOINT.getPort())) {
              socket.setTcpNoDelay(true);
              var in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
              var out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
              for (int i; (i = next.getAndIncrement()) < objects; ) {
                call(method, "/roost/%s/%d/%d".formatted(args[0], i % 64, i), i, content, in, out);
              }
            }
            return true;
          };
      long start = System.nanoTime();
      try (ExecutorService pool = Executors.newCachedThreadPool()) {
        for (Future<Boolean> done : pool.invokeAll(Collections.nCopies(threads, loop))) {
          done.get();
        }
      }
      double rate = objects / ((System.nanoTime() - start) / 1e9);
      IO.print("%s %.0f/s %.0f MB/s  ".formatted(method, rate, rate * content.length / 1e6));
    }
    IO.println();
  }

  /** An object is its number, and then the rest of the content. */
  private static void call(
      String method, String path, long number, byte[] content, DataInput in, DataOutputStream out)
      throws IOException, GeneralSecurityException {
    boolean puts = method.equals("PUT");
    out.writeBytes(head(method, path, puts ? content.length : 0));
    if (puts) {
      out.writeLong(number);
      out.write(content, STAMP_BYTES, content.length - STAMP_BYTES);
    }
    out.flush();
    String status = in.readLine();
    int length = 0;
    for (String line = in.readLine(); !line.isEmpty(); line = in.readLine()) {
      if (line.toLowerCase(Locale.ROOT).startsWith("content-length:")) {
        length = Integer.parseInt(line.split(":")[1].strip());
      }
    }
    if (!status.contains(" 200") || length != (puts ? 0 : content.length)) {
      throw new AssertionError(method + " " + path + ": " + status + ", " + length + " bytes");
    }
    if (!puts && !(in.readLong() == number && restMatches(in, content))) {
      throw new AssertionError(path + " has the wrong bytes");
    }
  }

  private static boolean restMatches(DataInput in, byte[] content) throws IOException {
    byte[] piece = new byte[Math.min(content.length, 1 << 20)];
    for (int at = STAMP_BYTES; at < content.length; at += piece.length) {
      int length = Math.min(piece.length, content.length - at);
      in.readFully(piece, 0, length);
      if (!Arrays.equals(piece, 0, length, content, at, at + length)) {
        return false;
      }
    }
    return true;
  }

  private static String head(String method, String path, int length)
      throws GeneralSecurityException {
    String time = Instant.now().truncatedTo(ChronoUnit.SECONDS).toString().replaceAll("[-:]", "");
    String scope = time.substring(0, 8) + "/us-east-1/s3/aws4_request";
    String headers =
        "host:%s\nx-amz-content-sha256:UNSIGNED-PAYLOAD\nx-amz-date:%s\n"
            .formatted(ENDPOINT.getAuthority(), time);
    String request = String.join("\n", method, path, "", headers, SIGNED, "UNSIGNED-PAYLOAD");
    byte[] hash = MessageDigest.getInstance("SHA-256").digest(request.getBytes());
    List<String> steps = new ArrayList<>(List.of(scope.split("/")));
    steps.add(String.join("\n", "AWS4-HMAC-SHA256", time, scope, HexFormat.of().formatHex(hash)));
    byte[] key = ("AWS4" + System.getenv("AWS_SECRET_ACCESS_KEY")).getBytes();
    Mac mac = Mac.getInstance("HmacSHA256");
    for (String step : steps) {
      mac.init(new SecretKeySpec(key, mac.getAlgorithm()));
      key = mac.doFinal(step.getBytes());
    }
    return """
    %s %s HTTP/1.1
    %scontent-length:%d
    authorization:AWS4-HMAC-SHA256 Credential=%s/%s, SignedHeaders=%s, Signature=%s

    """
        .formatted(
            method,
            path,
            headers,
            length,
            System.getenv("AWS_ACCESS_KEY_ID"),
            scope,
            SIGNED,
            HexFormat.of().formatHex(key))
        .replace("\n", "\r\n");
  }
}
