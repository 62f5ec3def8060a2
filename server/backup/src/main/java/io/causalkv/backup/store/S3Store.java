package io.causalkv.backup.store;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Objects below one prefix of a bucket. It contacts only its endpoint, and reads no profile and no metadata service. */
final class S3Store implements ObjectStore {
    private static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(30);
    private static final int INSUFFICIENT_STORAGE = 507;

    /** Request Timeout, Conflict and Too Many Requests. */
    private static final Set<Integer> TRANSIENT_CLIENT_ERRORS = Set.of(408, 409, 429);

    private final S3Client client;
    private final URI endpoint;
    private final String bucket;
    private final String prefix;

    /** {@code prefix} is empty, or ends with a slash. */
    S3Store(URI endpoint, String region, S3Credentials credentials, String bucket, String prefix) {
        this.endpoint = endpoint;
        this.bucket = bucket;
        this.prefix = prefix;
        client = S3Client.builder()
                .endpointOverride(endpoint)
                .region(Region.of(region))
                .credentialsProvider(StaticCredentialsProvider.create(
                        credentials.sessionToken().isEmpty()
                                ? AwsBasicCredentials.create(credentials.accessKeyId(), credentials.secretAccessKey())
                                : AwsSessionCredentials.create(
                                        credentials.accessKeyId(),
                                        credentials.secretAccessKey(),
                                        credentials.sessionToken())))
                // The mode AUTO, which an environment variable could select, asks the instance's metadata service.
                .defaultsMode(DefaultsMode.STANDARD)
                .overrideConfiguration(configuration -> configuration.defaultProfileFile(
                        ProfileFile.aggregator().build()))
                // Many S3-compatible servers lack virtual hosts, chunked signatures and trailing checksums.
                .forcePathStyle(true)
                .serviceConfiguration(configuration -> configuration.chunkedEncodingEnabled(false))
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                // HttpURLConnection would discard the message of a refusal that takes the place of 100 Continue.
                .httpClientBuilder(Apache5HttpClient.builder()
                        .connectionTimeout(CONNECTION_TIMEOUT)
                        .socketTimeout(SOCKET_TIMEOUT)
                        .proxyConfiguration(ProxyConfiguration.builder()
                                .useEnvironmentVariableValues(false)
                                .build()))
                .build();
    }

    @Override
    public boolean putContents(String name, Contents contents, boolean onlyIfAbsent) throws IOException {
        RequestBody body = RequestBody.fromContentProvider(
                ContentStreamProvider.fromInputStreamSupplier(() -> openContents(contents)),
                contents.byteCount(),
                "application/octet-stream");
        try {
            sendRequest(
                    "write",
                    name,
                    () -> client.putObject(
                            request -> request.bucket(bucket).key(prefix + name).ifNoneMatch(onlyIfAbsent ? "*" : null),
                            body));
            return true;
        } catch (StoreRefusedException e) {
            if (onlyIfAbsent
                    && e.getCause() instanceof S3Exception refusal
                    && refusal.statusCode() == HttpURLConnection.HTTP_PRECON_FAILED) {
                return false;
            }
            throw e;
        }
    }

    @Override
    public InputStream openObject(String name) throws IOException {
        return sendRequest(
                "read",
                name,
                () -> client.getObject(request -> request.bucket(bucket).key(prefix + name)));
    }

    @Override
    public Page listFirstPage(String directory) throws IOException {
        return listPage(directory, null);
    }

    @Override
    public void deleteObject(String name) throws IOException {
        sendRequest(
                "delete",
                name,
                () -> client.deleteObject(request -> request.bucket(bucket).key(prefix + name)));
    }

    @Override
    public String getUrl() {
        return describeObject("") + "?endpoint=" + endpoint.toString().replaceAll("/+$", "");
    }

    @Override
    public String describeObject(String name) {
        return "s3://" + bucket + "/" + prefix + name;
    }

    @Override
    public void close() {
        client.close();
    }

    private static InputStream openContents(Contents contents) {
        try {
            return contents.opener().call();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Page listPage(String directory, @Nullable String token) throws IOException {
        ListObjectsV2Response page = sendRequest(
                "list",
                directory,
                () -> client.listObjectsV2(request ->
                        request.bucket(bucket).prefix(prefix + directory + "/").continuationToken(token)));
        return new Page(
                page.contents().stream()
                        .map(object -> new Entry(object.key().substring(prefix.length()), object.size()))
                        .toList(),
                page.isTruncated() ? () -> listPage(directory, page.nextContinuationToken()) : null);
    }

    /** The client has already repeated a request that fails here. */
    private <T> T sendRequest(String verb, String name, Supplier<T> request) throws IOException {
        String failure = "cannot " + verb + " " + describeObject(name) + ": ";
        try {
            return request.get();
        } catch (NoSuchKeyException _) {
            throw new MissingObjectException(describeObject(name));
        } catch (S3Exception e) {
            String message = failure + "HTTP " + e.statusCode() + " "
                    + e.awsErrorDetails().errorCode() + ": "
                    + e.awsErrorDetails().errorMessage();
            boolean isTransient = e.statusCode() >= HttpURLConnection.HTTP_INTERNAL_ERROR
                    ? e.statusCode() != INSUFFICIENT_STORAGE
                    : TRANSIENT_CLIENT_ERRORS.contains(e.statusCode())
                            || "RequestTimeout".equals(e.awsErrorDetails().errorCode());
            throw isTransient ? new IOException(message, e) : new StoreRefusedException(message, e);
        } catch (SdkException | UncheckedIOException e) {
            throw new IOException(failure + e.getMessage(), e);
        }
    }
}
