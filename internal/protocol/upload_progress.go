package protocol

import "time"

// UploadProgressValidity is the time for which a 102 Processing on UploadRoute keeps a site from
// sending its batch to another node.
const UploadProgressValidity = 500 * time.Millisecond
