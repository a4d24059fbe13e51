"""What boto3 must see when it writes. Usage: writes.py CHECK [ARG...], with ann's keys that write."""

import base64
import concurrent.futures
import hashlib
import io
import os
import pathlib
import pickle
import random
import re
import signal
import socket
import subprocess
import sys
import time
import urllib.error
import urllib.parse
import urllib.request
import zlib
from http.client import IncompleteRead
from xml.etree import ElementTree

from boto3.s3.transfer import TransferConfig
from botocore.auth import S3SigV4Auth, S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from checks import connect, listed, refusal

s3 = connect()
KEYS = Credentials(os.environ["AWS_ACCESS_KEY_ID"], os.environ["AWS_SECRET_ACCESS_KEY"])
PART = 5 << 20
IN_PARTS = TransferConfig(multipart_threshold=PART, multipart_chunksize=PART)


def at(name):
    return {"Bucket": "roost", "Key": "ann/" + name}


def noise(size, seed=0):
    return random.Random(seed).randbytes(size)


def read(name, **arguments):
    return s3.get_object(**at(name), **arguments)["Body"].read()


def b64(digest):
    return base64.b64encode(digest).decode()


def crc32(data):
    return b64(zlib.crc32(data).to_bytes(4, "big"))


def roost(*arguments):
    return subprocess.run(["roost", *arguments], check=True, capture_output=True, text=True).stdout


def http(url, method="GET", body=None, headers=None):
    try:
        with urllib.request.urlopen(urllib.request.Request(url, body, headers or {}, method=method)) as answer:
            return answer.read()
    except urllib.error.HTTPError as error:
        return re.search("<Code>(.*)</Code>", error.read().decode())[1]


def signed(method, name, body=b"", headers=None):
    """For what an older boto3 won't send."""
    request = AWSRequest(method, f"{os.environ['AWS_ENDPOINT_URL']}/roost/ann/{name}", headers, body)
    S3SigV4Auth(KEYS, "s3", "any").add_auth(request)
    return request.url, method, body, dict(request.headers)


def etag_of(data):
    return f'"{hashlib.md5(data).hexdigest()}"'


def one_part(name, data):
    """Returns what completes a new upload."""
    upload = s3.create_multipart_upload(**at(name))["UploadId"]
    s3.upload_part(**at(name), UploadId=upload, PartNumber=1, Body=data)
    part = f"<Part><PartNumber>1</PartNumber><ETag>{etag_of(data)}</ETag></Part>"
    return "POST", f"{name}?uploadId={upload}", f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>".encode()


def repeats():
    s3.put_object(**at("repeats/a"), Body=b"same")
    # Only a logged change holds back a late delete.
    for _ in "first", "a repeat":
        s3.put_object(**at("repeats/large"), Body=noise(1 << 20))
    assert roost("audit", "--path", "/ann/repeats/large").count(" write ") == 2
    completion = signed(*one_part("repeats/a", b"same"))
    for _ in "first", "a retry":
        assert etag_of(b"same") in str(http(*completion))
    assert http(*signed("PUT", "repeats/a", b"other", {"If-Match": "*"})) == "KeyAlreadyExists"


def head_of(url, method, body, headers):
    lines = "".join(f"{name}: {value}\r\n" for name, value in (headers | {"Host": url.netloc, "Content-Length": len(body)}).items())
    return f"{method} {url.path} HTTP/1.1\r\n{lines}\r\n".encode()


def send_and_hang_up(url, method, body, headers, sent=None):
    url = urllib.parse.urlsplit(url)
    with socket.create_connection((url.hostname, url.port)) as connection:
        # So that the end comes in one packet with the request.
        connection.sendall(head_of(url, method, body, headers) + body[:sent], socket.MSG_MORE)
        connection.shutdown(socket.SHUT_WR)
        return connection.makefile().read()


def abandoned():
    s3.put_object(**at("abandoned/kept"), Body=b"new")
    send_and_hang_up(*signed("DELETE", "abandoned/kept"))
    send_and_hang_up(*signed("PUT", "abandoned/put", b"old"))
    send_and_hang_up(*signed("PUT", "abandoned/copy", b"", {"x-amz-copy-source": "/roost/ann/abandoned/kept"}))
    assert listed(Prefix="ann/abandoned/") == ["ann/abandoned/kept"]


def superseded():
    """The first try arrives late, on a connection that stays open."""

    def attempt(number):
        return signed("DELETE", "superseded", headers={"amz-sdk-invocation-id": "one", "amz-sdk-request": f"attempt={number}; max=5"})

    assert http(*attempt(2)) == b""
    s3.put_object(**at("superseded"), Body=b"new")
    assert http(*attempt(1)) == "ServiceUnavailable"
    assert read("superseded") == b"new"


def held_up():
    """A first try without a number ends late, on a connection that stays open."""
    url, method, _, headers = signed("DELETE", "held-up")
    url = urllib.parse.urlsplit(url)
    with socket.create_connection((url.hostname, url.port)) as connection:
        connection.sendall(head_of(url, method, b"", headers)[:-2])
        s3.delete_object(**at("held-up"))
        s3.put_object(**at("held-up"), Body=b"new")
        connection.sendall(b"\r\n")
        connection.makefile().readline()
    assert read("held-up") == b"new"


def held_up_whole(name, *repeat_through):
    """A first try without a number arrives only after its repeat and a put. Prints the keys that are left."""
    late = signed("DELETE", name)
    time.sleep(1)  # A signature's date has whole seconds.
    if repeat_through:
        os.environ["AWS_ENDPOINT_URL"] = repeat_through[0]
    repeater = connect()
    repeater.delete_object(**at(name))
    repeater.put_object(**at(name), Body=b"new")
    http(*late)
    print(listed(Prefix="ann/" + name))


def guests():
    roost("credential", "guest", "guest.conf")
    keys = dict(re.findall(r"export (\w+)='(.*)'", roost("s3", "env", "--write", "--conf", "guest.conf")))
    guest = connect(aws_access_key_id=keys["AWS_ACCESS_KEY_ID"], aws_secret_access_key=keys["AWS_SECRET_ACCESS_KEY"])
    for name in "guests/hers", "unseen/":
        s3.put_object(**at(name))
    roost("share", "/ann/guests", "--read", "guest")
    assert refusal(guest.put_object, **at("guests/hers")).startswith("AccessDenied")
    roost("share", "/ann/guests", "--write", "guest")
    for name in "guests/hers", "", "guests/":
        guest.put_object(**at(name))
    for folder in "unseen/", "missing/":
        assert refusal(guest.put_object, **at(folder)).startswith("AccessDenied")


def slow_copy(*workers):
    """A client that took the answer for a success would delete the source of its move."""
    s3.put_object(**at("slow/from"), Body=noise(1 << 20))
    s3.put_object(**at("slow/to"), Body=bytes(1 << 20))
    request = signed("PUT", "slow/to", headers={"x-amz-copy-source": "/roost/ann/slow/from"})
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        try:
            for worker in workers:
                os.kill(int(worker), signal.SIGSTOP)
            answer = pool.submit(urllib.request.urlopen, urllib.request.Request(request[0], b"", request[3], method="PUT"))
            concurrent.futures.wait([answer], timeout=2)
        finally:
            for worker in workers:
                os.kill(int(worker), signal.SIGCONT)
        assert getattr(answer.exception(), "code", 200) == 409, answer.exception()
    assert read("slow/to") == bytes(1 << 20)


def impatient_copy(*workers):
    """pyarrow's SDK needs bytes while it waits. Only the answer's length can then tell it of a failure."""
    s3.put_object(**at("impatient/from"), Body=noise(1 << 20))
    s3.put_object(**at("impatient/taken"), Body=bytes(1 << 20))

    def begin(name):
        url, method, body, headers = signed("PUT", name, headers={"x-amz-copy-source": "/roost/ann/impatient/from"})
        request = urllib.request.Request(url, body, headers | {"User-Agent": "aws-sdk-cpp/1.11"}, method=method)
        return urllib.request.urlopen(request, timeout=60)

    try:
        for worker in workers:
            os.kill(int(worker), signal.SIGSTOP)
        with concurrent.futures.ThreadPoolExecutor(2) as pool:
            good, bad = pool.map(begin, ("impatient/to", "impatient/taken"))
    finally:
        for worker in workers:
            os.kill(int(worker), signal.SIGCONT)
    assert ElementTree.fromstring(good.read()).tag.endswith("CopyObjectResult")
    assert read("impatient/to") == noise(1 << 20)
    try:
        raise AssertionError(bad.read())
    except (IncompleteRead, ConnectionResetError):
        assert bad.headers["Content-Length"] and read("impatient/taken") == bytes(1 << 20)


def folder_locks():
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        for lock in range(10):
            if lock % 2:
                s3.put_object(**at(f"locks/{lock}/implies-it"))
            request = signed("PUT", f"locks/{lock}/", b"", {"If-None-Match": "*"})
            answers = list(pool.map(lambda same: http(*same), [request] * 8))
            assert (answers.count(b""), answers.count("PreconditionFailed")) == (1, 7), answers


def repeats_beside_deletes():
    key = {"Bucket": "roost", "Key": "ann/raced"}

    def put_or_delete(turn):
        try:
            s3.put_object(Body=b"same", **key) if turn % 3 else s3.delete_object(**key)
            return "put" if turn % 3 else "deleted"
        except s3.exceptions.ClientError as e:
            return e.response["Error"]["Code"]

    with concurrent.futures.ThreadPoolExecutor(8) as threads:
        answers = set(threads.map(put_or_delete, range(200)))
    assert answers - {"ServiceUnavailable"} == {"put", "deleted"}, answers


def moved_times():
    s3.put_object(**at("times/old/sub/file"), Body=b"old")
    s3.put_object(**at("times/single"), Body=b"one")
    time.sleep(1.1)
    s3.put_object(**at("times/new"), Body=b"new")
    newest = s3.head_object(**at("times/new"))["LastModified"]
    roost("snapshot", "/ann/times/old", "/ann/times/frozen")
    roost("mv", "/ann/times/old", "/ann/times/moved")
    roost("mv", "/ann/times/single", "/ann/times/renamed")
    found = s3.list_objects_v2(Bucket="roost", Prefix="ann/times/")["Contents"]
    assert len(found) == 4
    for each in found:
        assert each["LastModified"] == s3.head_object(Bucket="roost", Key=each["Key"])["LastModified"] >= newest, each


def dates_of_two_versions():
    """Each follows the last within a second, as a rule, and the first of all is moved back last."""
    key = at("dates/key")
    s3.put_object(**at("dates/first"), Body=b"first")
    s3.put_object(**key, Body=b"0")
    for version in b"1", b"2", b"3", b"first":
        before = s3.head_object(**key)["LastModified"]
        s3.delete_object(**key)
        if version == b"first":
            roost("mv", "/ann/dates/first", "/ann/dates/key")
        else:
            s3.put_object(**key, Body=version)
        assert read("dates/key", IfModifiedSince=before) == version
        assert refusal(s3.get_object, **key, IfUnmodifiedSince=before).startswith("PreconditionFailed")
    later = s3.head_object(**key)["LastModified"].timestamp() + 1
    s3.copy_object(**at("dates/copy"), CopySource=key, CopySourceIfUnmodifiedSince=later)


def repeat_in_the_trail():
    for _ in range(2):
        assert b"<ETag>" in http(*signed(*one_part("trail/twice", noise(1000))))
    assert roost("audit", "--path", "/ann/trail/twice", "--json").count('"action":"write"') == 2


def begin_upload():
    pathlib.Path("upload").write_bytes(pickle.dumps(one_part("upload", noise(1000))))


def complete_upload(code=None):
    answer = http(*signed(*pickle.loads(pathlib.Path("upload").read_bytes())))
    assert answer == code if code else read("upload") == noise(1000), answer


def begin_named_upload():
    pathlib.Path("named").write_bytes(pickle.dumps(one_part("named", b"a-part-of-an-upload")))


def complete_named_upload():
    answer = http(*signed(*pickle.loads(pathlib.Path("named").read_bytes())))
    assert read("named") == b"a-part-of-an-upload", answer


def put_named(name, code=None):
    if code:
        assert refusal(s3.put_object, **at(name), Body=name.encode() * 20_000).startswith(code)
    else:
        s3.put_object(**at(name), Body=name.encode() * 20_000)


def short_body():
    answer = send_and_hang_up(*signed("PUT", "short", noise(1000)), sent=500)
    assert answer.startswith("HTTP/1.1 400") and "IncompleteBody" in answer, answer
    assert refusal(s3.get_object, **at("short")).startswith("NoSuchKey")


def conditions():
    """Needs an endpoint that may overwrite."""
    name = "conditions/count"
    assert http(*signed("PUT", name, b"0", {"If-Match": "*"})) == "NoSuchKey"
    assert http(*signed("PUT", name, b"0", {"If-None-Match": etag_of(b"0")})) == b""
    assert http(*signed("PUT", name, b"0", {"If-None-Match": etag_of(b"0")})) == "PreconditionFailed"
    onto_itself = {"x-amz-copy-source": "/roost/" + at(name)["Key"], "x-amz-metadata-directive": "REPLACE"}
    assert http(*signed("PUT", "conditions/folder/", b"", {"If-None-Match": "*"})) == b""
    for unmet in {"If-None-Match": "*"}, {"If-Match": '"other"'}:
        assert http(*signed("PUT", name, b"", {**onto_itself, **unmet})) == "PreconditionFailed"
        assert http(*signed("PUT", "conditions/folder/", b"", unmet)) == "PreconditionFailed"
    assert b"<ETag>" in http(*signed("PUT", name, b"", {**onto_itself, "If-Match": "*"}))

    def add_one(_):
        while True:
            seen = read(name)
            answer = http(*signed("PUT", name, b"%d" % (int(seen) + 1), {"If-Match": etag_of(seen)}))
            if answer != "PreconditionFailed":
                return answer

    with concurrent.futures.ThreadPoolExecutor(6) as pool:
        assert set(pool.map(add_one, range(18))) == {b""}
    assert read(name) == b"18"

    completion = one_part(name, b"parts")
    assert http(*signed(*completion, {"If-Match": etag_of(b"17")})) == "PreconditionFailed"
    assert b"<ETag>" in http(*signed(*completion, {"If-Match": etag_of(b"18")}))
    for unmet in {"If-Match": etag_of(b"18")}, {"x-amz-if-match-size": "2"}, {"x-amz-if-match-last-modified-time": "Thu, 01 Jan 2015 00:00:00 GMT"}:
        assert http(*signed("DELETE", name, headers=unmet)) == "PreconditionFailed"
    assert read(name) == b"parts"
    met = {"If-Match": s3.head_object(**at(name))["ETag"], "x-amz-if-match-size": "5"}
    for _ in "first", "a retry":
        assert http(*signed("DELETE", name, headers=met)) == b""
    assert refusal(s3.get_object, **at(name)).startswith("NoSuchKey")


def objects():
    for size in 0, 1, 300_000, 9_000_000:
        name, data = f"objects/é +%{size}", noise(size)
        headers = {"Metadata": {"batch": "7"}, "ContentType": "text/x-vcf"}
        for _ in "first", "a retry":
            etag = s3.put_object(**at(name), Body=data, **headers)["ETag"]
        head = s3.head_object(**at(name))
        assert etag == head["ETag"] == f'"{hashlib.md5(data).hexdigest()}"'
        assert {key: head[key] for key in headers} == headers
        for other in noise(max(size, 1), 1), data + b"x":
            assert "--overwrite" in refusal(s3.put_object, **at(name), Body=other)
        s3.copy_object(**at(name + "-copy"), CopySource=at(name))
        s3.copy_object(**at(name), CopySource=at(name), MetadataDirective="REPLACE", Metadata={"new": "1"})
        assert s3.head_object(**at(name))["Metadata"] == {"new": "1"}
        assert s3.head_object(**at(name + "-copy"))["Metadata"] == {"batch": "7"}
        assert read(name) == read(name + "-copy") == data
    for key, arguments, code in (
        ("objects", {}, "KeyAlreadyExists"),
        ("objects/é +%1/below", {}, "KeyAlreadyExists"),
        ("a//b", {}, "InvalidArgument"),
        ("new", {"Metadata": {"long": "x" * 3000}}, "MetadataTooLarge"),
        ("new", {"ServerSideEncryption": "AES256"}, "NotImplemented"),
        ("new", {"ACL": "public-read"}, "NotImplemented"),
    ):
        assert refusal(s3.put_object, **at(key), Body=noise(3 << 20), **arguments).startswith(code), key
    keys = [{"Key": key} for key in listed(Prefix="ann/objects/") + ["ann/never"]]
    assert len(s3.delete_objects(Bucket="roost", Delete={"Objects": keys})["Deleted"]) == 9
    assert listed(Prefix="ann/objects") == []
    roost("restore", "/ann/objects/é +%1")
    assert read("objects/é +%1") == noise(1)


def bad_bodies():
    def put(name, body, form, **headers):
        """In forms that this boto3 can't send."""

        class Stated(S3SigV4Auth):
            def payload(self, request):
                return form

        request = AWSRequest("PUT", f"{os.environ['AWS_ENDPOINT_URL']}/roost/ann/bad/{name}", headers)
        keys = Credentials(os.environ["AWS_ACCESS_KEY_ID"], os.environ["AWS_SECRET_ACCESS_KEY"])
        Stated(keys, "s3", "roost").add_auth(request)
        return http(request.url, "PUT", body, dict(request.headers))

    def chunked(name, data, checksum, cut=0):
        body = b"%x\r\n%s\r\n0\r\nx-amz-checksum-crc32:%s\r\n\r\n" % (len(data), data, checksum.encode())
        headers = {"x-amz-trailer": "x-amz-checksum-crc32", "content-encoding": "aws-chunked"}
        return put(name, body[: len(body) - cut], "STREAMING-UNSIGNED-PAYLOAD-TRAILER", **headers)

    for data in noise(1000), noise(2_000_000):
        assert refusal(s3.put_object, **at("bad/1"), Body=data, ChecksumCRC32=crc32(b"x")).startswith("BadDigest")
        assert refusal(s3.put_object, **at("bad/2"), Body=data, ContentMD5=b64(bytes(16))).startswith("BadDigest")
        assert put("3", data, "0" * 64) == "XAmzContentSHA256Mismatch"
        assert put("4", data, "STREAMING-SOMETHING-NEW") == "InvalidArgument"
        assert chunked("5", data, crc32(b"x")) == "BadDigest"
        assert chunked("6", data, crc32(data), cut=100) == "IncompleteBody"
        assert listed(Prefix="ann/bad/") == []
    assert chunked("good", data, crc32(data)) == b""
    assert put("good", data, "UNSIGNED-PAYLOAD", **{"if-none-match": "*"}) == "PreconditionFailed"
    got = s3.get_object(**at("bad/good"), ChecksumMode="ENABLED")
    assert (got["Body"].read(), got["ChecksumCRC32"], got.get("ContentEncoding")) == (data, crc32(data), None)


def parts():
    data = noise(2 * PART + 3)
    upload = {**at("parts/a"), "UploadId": s3.create_multipart_upload(**at("parts/a"))["UploadId"]}
    etags = {}
    for number, body in (3, data[2 * PART :]), (1, b"replaced"), (9, b"unused"), (2, data[PART:-3]), (1, data[:PART]):
        etags[number] = s3.upload_part(**upload, PartNumber=number, Body=body)["ETag"]
    assert listed(Prefix="ann/parts") == []
    assert [part["PartNumber"] for part in s3.list_parts(**upload, PartNumberMarker=1)["Parts"]] == [2, 3, 9]
    (open_upload,) = s3.list_multipart_uploads(Bucket="roost", Prefix="ann/parts/")["Uploads"]
    assert open_upload["UploadId"] == upload["UploadId"]

    def chosen(*numbers):
        named = [{"PartNumber": number, "ETag": etags.get(number, etags[1])} for number in numbers]
        return {**upload, "MultipartUpload": {"Parts": named}}

    for numbers, code in ((1, 4), "InvalidPart:"), ((2, 1), "InvalidPartOrder"), ((3, 9), "EntityTooSmall"):
        assert refusal(s3.complete_multipart_upload, **chosen(*numbers)).startswith(code)
    for _ in "first", "a retry":
        etag = s3.complete_multipart_upload(**chosen(1, 2, 3))["ETag"]
    assert etag == s3.head_object(**at("parts/a"))["ETag"] and etag.endswith('-3"')
    assert read("parts/a") == data and read("parts/a", PartNumber=2) == data[PART:-3]
    assert refusal(s3.upload_part, **upload, PartNumber=1, Body=b"late").startswith("NoSuchUpload")

    s3.copy(at("parts/a"), "roost", "ann/parts/copy", Config=IN_PARTS)
    s3.put_object(**at("parts/whole"), Body=data)
    for name in "parts/a", "parts/copy", "parts/whole":
        s3.upload_fileobj(io.BytesIO(data), "roost", "ann/" + name, Config=IN_PARTS)
        other = {**at(name), "Fileobj": io.BytesIO(data[:-1] + b"?"), "Config": IN_PARTS}
        assert "--overwrite" in refusal(s3.upload_fileobj, **other)
        assert read(name) == data
    assert "Uploads" not in s3.list_multipart_uploads(Bucket="roost", Prefix="ann/parts/")


def folders():
    for name in "folders/marked/", "folders/marked/a", "folders/implied/deep/b":
        s3.put_object(**at(name))
    assert listed(Prefix="ann/folders/") == [
        "ann/folders/" + name for name in ("implied/deep/b", "marked/", "marked/a")
    ]
    s3.delete_object(**at("folders/implied/deep/b"))
    s3.delete_object(**at("folders/marked/a"))
    assert listed(Prefix="ann/folders/") == ["ann/folders/marked/"]
    s3.put_object(**at("folders/marked/c"))
    s3.delete_object(**at("folders/marked/"))
    assert listed(Prefix="ann/folders/") == ["ann/folders/marked/c"]
    s3.delete_object(**at("folders/marked/c"))
    assert listed(Prefix="ann/folders") == []


def presigned():
    def url(operation, name, seconds=600):
        return connect(signature_version="s3v4").generate_presigned_url(operation, at(name), seconds)

    assert http(url("put_object", "link"), "PUT", b"text") == b""
    assert http(url("get_object", "link")) == b"text"
    # Signed here, since boto3 hands that to awscrt where it is installed, which takes no lifetime of 0.
    expired = AWSRequest("GET", f"{os.environ['AWS_ENDPOINT_URL']}/roost/ann/link")
    S3SigV4QueryAuth(KEYS, "s3", "any", expires=0).add_auth(expired)
    assert http(expired.url) == "AccessDenied"
    assert http(url("get_object", "link"), "DELETE") == "SignatureDoesNotMatch"
    assert http(url("put_object", "other"), "PUT", b"", {"x-amz-copy-source": "roost/ann/link"}) == "AccessDenied"


def owners():
    keys = dict(re.findall(r"export (\w+)='(.*)'", pathlib.Path("bob.env").read_text()))
    bob = connect(aws_access_key_id=keys["AWS_ACCESS_KEY_ID"], aws_secret_access_key=keys["AWS_SECRET_ACCESS_KEY"])
    s3.put_object(**at("mine"), Body=b"1")
    assert " ann " in roost("ls", "-l", "/ann/mine")
    for call in bob.delete_object, bob.put_object, bob.get_object, bob.create_multipart_upload:
        assert refusal(call, **at("mine")).startswith("AccessDenied")
    assert refusal(bob.copy_object, Bucket="roost", Key="bob/copy", CopySource=at("mine")).startswith("AccessDenied")
    s3.put_object(**at("shared/"))
    roost("share", "/ann/shared", "--write", "bob")
    bob.put_object(**at("shared/his"), Body=b"2")
    upload = {**at("shared/open"), "UploadId": s3.create_multipart_upload(**at("shared/open"))["UploadId"]}
    assert refusal(bob.upload_part, **upload, PartNumber=1, Body=b"x").startswith("NoSuchUpload")
    assert "Uploads" not in bob.list_multipart_uploads(Bucket="roost")
    s3.abort_multipart_upload(**upload)
    roost("withdraw", "bob")
    assert refusal(bob.put_object, **at("shared/late")).startswith("AccessDenied")


def through_deaths(*victims):
    """The client never retries, so the endpoint must ride through by itself."""
    sizes = [(100, 300_000, 2 * PART + 1)[i % 3] for i in range(24)]

    def save(i):
        if i == 10:
            for victim in victims:
                os.kill(int(victim), signal.SIGKILL)
        s3.upload_fileobj(io.BytesIO(noise(sizes[i], i)), "roost", f"ann/deaths/{i}", Config=IN_PARTS)

    with concurrent.futures.ThreadPoolExecutor(6) as pool:
        list(pool.map(save, range(len(sizes))))
    for i, size in enumerate(sizes):
        assert read(f"deaths/{i}") == noise(size, i), i


globals()[sys.argv[1]](*sys.argv[2:])
