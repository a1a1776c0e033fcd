# A long error reset a stock client's stream

**Found by.** An independent tester.

**How it showed.** A failed cast that quoted some 800 Cyrillic characters reached PySpark as `RST_STREAM`, without its cause. The command line had taken the same for a lost gateway, but has since come to accept a megabyte of trailers.

**Cause.** gRPC carries an error in trailers, of which a stock client accepts 8 KiB. Spark cuts the message to 2,048 characters, but it travels percent-encoded and again in base64.

**Fix.** For a stock client, `LongErrorInterceptor` cuts an error that would not fit by its encoded bytes. The error keeps its class and its id, by which the client fetches the whole message.

**Test.** `test_long_errors.py`.

**Cost.** None.
