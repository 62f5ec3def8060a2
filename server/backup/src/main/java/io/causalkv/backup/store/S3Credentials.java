package io.causalkv.backup.store;

/** Static credentials. {@code sessionToken} is empty unless they are temporary. */
public record S3Credentials(String accessKeyId, String secretAccessKey, String sessionToken) {
    public static final S3Credentials NONE = new S3Credentials("", "", "");

    @Override
    public String toString() {
        return "S3Credentials[accessKeyId=" + accessKeyId + "]";
    }
}
