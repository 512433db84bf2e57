# A plain HTTP/2 probe got 200

**How it showed.** A load balancer's GET on the gRPC port got 200 from a node that had no quorum.

**Cause.** gRPC sends its errors under status 200, and the port looked at neither the content type nor the method.

**Fix.** Any other content type, or none, gets 415. Any method but POST gets 405. The tests' own raw client had sent no content type, and now does.

**Test.** `test_a_request_that_is_not_grpc_gets_an_http_error`.
